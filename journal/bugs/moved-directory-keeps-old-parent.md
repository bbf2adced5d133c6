# A directory that another client had moved kept its old parent

- **Found by** the project's independent checks, and a model that ran everyday programs on the mount.
- **Symptom:** `..` stayed the old parent without a limit, `getcwd` failed, and a `rename` of the directory got `ESTALE`.
- **Cause:** the kernel moves its entry only at a lookup of the new name, which needs the lock that every `rename` between directories holds.
- **Fix:** every 4 s the mount asks for the paths of the directories that processes work in or have open, and the watchdog looks up those that differ.
  It also does so before the kernel's restart of a `rename`. If that restart holds the lock again, it gets an alias of the directory, which the kernel
  can rename; the next poll moves the real entry. The poll reads the descriptors of the processes that have looked up a directory, and of every new process.
- **Not fixed:** an `O_PATH` descriptor causes no request, so it is missed if `/proc` hides its process, or if an older process has received it through a socket.
- **Cost:** a scan of `/proc` and one query for each volume every 4 s, while a directory is in use. Polling every cached directory would have loaded
  the index after each `find`.
- **Tests:** `test_mount_moved_directories.py`. Both cases of `test_parent_of_a_hidden_path_descriptor_follows_a_move` are expected to fail.
