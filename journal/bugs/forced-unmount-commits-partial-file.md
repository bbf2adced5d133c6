# `umount -f` committed half-written files

- **Found by** a model that tested the mount.
- **Symptom:** the writer got `ENOTCONN`, and its first 10 bytes replaced the saved version.
- **Cause:** an abort ends the session like an unmount, which was taken as proof that every file was closed.
- **Fix:** a remaining draft is committed only if inotify reports the end of the superblock, and no system call has changed the draft since its last
  commit. The mount table would not do: `umount -fl` leaves it while files are open.
- **Cost:** the daemon exits 1 s later after an abort.
- **Tests:** `test_forced_unmount_commits_no_open_file`.
