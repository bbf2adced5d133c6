# systemd's clean-up of `/var/tmp` removed recovery files and queued commits

- **Found by** a model that reviewed the mount against Linux's interfaces.
- **Symptom:** `recovery list` was empty after `systemd-tmpfiles --clean`.
- **Cause:** only the spool directory of a running mount had the lock for which that program skips a directory.
- **Fix:** each such file has the sticky bit, for which it skips a file. A mount and `heronfs recovery` add it to the files of earlier releases.
- **Rejected:** a `tmpfiles.d` rule works only with the package, and `XDG_STATE_HOME` is often on NFS or under a small quota.
- **Cost:** the mode is 1600 instead of 0600. Other cleaners may ignore the bit.
- **Test:** `test_cleanup_of_old_temporary_files_removes_no_unsaved_file`.
