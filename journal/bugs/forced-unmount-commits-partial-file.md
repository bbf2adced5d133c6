# `umount -f` committed half-written files

- **Found by** a model that tested the mount.
- **Symptom:** the writer got `ENOTCONN`, and its first 10 bytes replaced the saved version.
- **Cause:** an abort ends the session like an unmount, which was taken as proof that every file was closed.
- **Fix:** a remaining draft is committed only if inotify reports the end of the superblock, and no system call has changed the draft since its last
  commit. The mount table would not do: `umount -fl` leaves it while files are open.
- **A gap in that fix,** found by another model: after `umount -fl`, a job that ended within 1 s also ended the superblock. Its bare truncation, or the
  pages that its mapping had written back, were committed. Such a truncation is no longer committed at the end, nor is a file that `/proc` shows as
  mapped when the session ends.
- **What remains:** FUSE ends the session of a lazy unmount and of an abort alike. A process that unmaps its file between the abort and the daemon's
  look at `/proc` still passes for the former. Never committing would send each such mapping of a lazy unmount to the recovery directory.
- **Cost:** the daemon exits 1 s later after an abort. Where `/proc` cannot tell, a lazy unmount keeps the stores of a last mapping only for recovery.
- **Tests:** `test_forced_unmount_commits_no_open_file`, `test_forced_unmount_commits_no_file_that_is_closed_just_afterwards`,
  `test_lazy_unmount_commits_a_mapping_that_outlasts_its_descriptor`.
