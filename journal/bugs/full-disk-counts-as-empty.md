# A full disk with the only current log counted as an empty one (partly fixed)

- **Found by:** seed 14 of the index's random fault test, after an unrelated change had moved its timing.
- **Symptom:** In a group of 3, two disks were restored while the third was full for 27 s. The recovery lost acknowledged writes.
  The earlier release waited.
- **Cause:** [The fix for read-only voters](dead-voters-stay-in-small-group.md) lets a peer whose database does not open answer as
  an empty disk after 10 s. With two old disks that is a third bad one.
- **Fix:** It answers only after 50 s, so a brief shortage of space no longer counts. A lasting one still does: without it, one
  read-only disk blocks a small group for good. Reading the log from a disk that cannot be written would close the case, and was
  not tried.
- **Cost:** Such a recovery starts 40 s later.
- **Test:** `disk_that_is_briefly_full_does_not_count_as_empty_beside_two_old_ones` failed before.
  `disk_that_stays_full_does_not_count_as_empty_beside_two_old_ones` is the expected failure.
