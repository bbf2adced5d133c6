# A directory that another client had moved kept its old parent

- **Found by** the project's independent checks, and a model that ran everyday programs on the mount.
- **Symptom:** `..` stayed the old parent without a limit, `getcwd` failed, and a `rename` of the directory got `ESTALE`.
- **Cause:** the kernel moves its entry only at a lookup of the new name, which needs the lock that every `rename` between directories holds.
- **Fix:** every 4 s the mount asks for the paths of the directories that processes work in or have open, and the watchdog looks up those that differ.
  It also does so before the kernel's restart of a `rename`. If that restart walks no path, the old entry is dropped instead.
- **Not fixed:** a directory in use, renamed by bare names before the poll, gets `ESTALE` once: both attempts hold the lock, and the entry cannot be
  dropped. An `O_PATH` descriptor is followed only if `/proc` shows it in the thread that opened it.
- **Cost:** a scan of `/proc` and one query for each volume every 4 s, while a directory is in use. Polling every cached directory would have loaded
  the index after each `find`.
- **Tests:** `test_mount_moved_directories.py`, with one expected failure.
