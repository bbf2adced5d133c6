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
- **Tests:** `test_mount_moved_directories.py`. `test_parent_of_a_path_descriptor_follows_the_move_of_another_client` passes since new processes are
  scanned, because its daemon still sees the host's `/proc`. The remaining case has no test.
- **Also open:** beside unrelated renames between directories, 8 of 1,071 renames of a moved directory to another parent got `ESTALE`; 9e1822f
  failed 593 of 594. A model that tested the mount found it. The cause is unknown, and the race is too rare for a strict test.
