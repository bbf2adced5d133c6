# `fsck` said nothing of lost retained versions

- **Found by:** It was a known issue of release 0.3.0.
- **Symptom:** It reported a healthy volume although `undelete` or `restore` could not read a version.
- **Cause:** It listed only current files and snapshots.
- **Fix:** It counts the copies of the retained versions too, names each unreadable one, and adds their totals. They leave the exit code alone: a lost file that was restored from a backup is such a version, and would fail every `fsck` for the whole retention.
- **Cost:** Its time grows with the number of retained versions.
- **Test:** `fsck_reports_a_lost_retained_version`.
