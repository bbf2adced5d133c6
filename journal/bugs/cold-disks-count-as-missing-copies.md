# Copies on cold spinning disks count as missing (open)

- **Found by** a model that tested the core.
- **Symptom:** 3 peers with disks of 150 IOPS and a cold page cache had files of 256 chunks (1 GiB at the default chunk size). A repeated `put -r` stored 8 of 8 unchanged
  files again, and none with a warm cache. `cp -r` failed for 24 of 24 files with "its holders are missing". A write in another volume waited from 14 s to over 28 s.
- **Cause:** `has_required_copies` takes 3 s without a confirmation as a lack of copies, and a copy has one fixed deadline. Each file needs 256 seeks, many files are
  checked at once, and [repeated calls](large-write-fails-on-spinning-disks.md) queue behind the abandoned ones.
- **Suggested fix:** wait for a holder that answers probes, as `fsck` does. Bound the compared chunks in progress for each holder, and serve the confirmation of an upload first.
- **Tests:** expected to fail: `test_repeated_tree_upload_skips_a_file_on_cold_disks`, `test_file_on_cold_disks_is_copied`.
