# An export makes a running job exceed the quota (open)

- **Found by:** a model that tested the fixes of this release. Release 0.3.0 does not have it.
- **Symptom:** a job rewrote an open file of 4 MB under a lock, in a quota of 10 MB. Its second commit after an export was refused, and left a recovery file.
- **Cause:** the [exported version is retained](export-loses-open-file.md), so it counts in the quota and cannot be discarded for an hour.
- **Not fixed:** no code was tried. It needs a kind of retained version that the quota does not charge. Without the retention, the export restores an unreadable file, which is worse.
- **Test:** `open_file_that_fits_the_quota_still_does_after_an_export`, an expected failure.
