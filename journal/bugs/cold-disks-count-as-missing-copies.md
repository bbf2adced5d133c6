# Copies on cold spinning disks count as missing

- **Found by** a model that tested the core.
- **Symptom:** 3 peers with disks of 150 IOPS and a cold page cache had files of 256 chunks (1 GiB at the default chunk size). A repeated `put -r` stored 8 of 8 unchanged
  files again, and none with a warm cache. `cp -r` failed for 24 of 24 files with "its holders are missing". A write in another volume waited from 14 s to over 28 s.
- **Cause:** `has_required_copies` takes 3 s without a confirmation as a lack of copies, and a copy has one fixed deadline. Each file needs 256 seeks, many files are
  checked at once, and [repeated calls](large-write-fails-on-spinning-disks.md) queue behind the abandoned ones.
- **Fix:** the 3 s run only while no holder with a pending call [answers probes](../copy-confirmation.md), and the link is not congested. Otherwise the client's timeout applies,
  which restarts with progress. The lookups and the queries of the index before the check get that timeout too.
- **Cost:** a third copy on a hung disk delays the new upload by the timeout.
- **Tests:** `test_repeated_tree_upload_skips_a_file_on_cold_disks`, `test_file_on_cold_disks_is_copied`, `live_holder_is_awaited_for_the_timeout_but_a_silent_one_is_not`,
  `earlier_checks_in_the_queue_of_a_holder_are_progress`.
