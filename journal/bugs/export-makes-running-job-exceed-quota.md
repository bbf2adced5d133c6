# An export made a running job exceed the quota

- **Found by:** a model that tested the fixes of this release. Release 0.3.0 does not have it.
- **Symptom:** a job rewrote an open file of 4 MB under a lock, in a quota of 10 MB. Its second commit after an export was refused, and left a recovery file.
- **Cause:** the [exported version is retained](export-loses-open-file.md), so it counted in the quota and could not be discarded for an hour.
- **Fix:** for that hour its blobs count as those of a superseded version, which are not charged. It is then charged and discardable at once, and maintenance discards what exceeds the quota.
- **Cost:** for that hour the disks hold it beyond the quota, and it takes from the space for superseded versions.
- **Test:** `open_file_that_fits_the_quota_still_does_after_an_export` was an expected failure.
