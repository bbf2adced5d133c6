# Two SQLite connections of one process both had the write lock

- **Found by** a model that ran threads with SQLite connections on two mounts.
- **Symptom:** With the default settings, commits were lost and the database was corrupt, in 4 of 4 runs of 40 s.
- **Cause:** SQLite excludes the connections of a process itself, if their `st_ino` is equal. After another host's commit, a new connection got a new inode. The lock table saw one owner, so it granted both, and the unlock of one ended the other's lock.
- **Fix:** An owner's locks through different inodes are separate, like those of two processes.
- **Considered:** One `st_ino` for all inodes of a node: fuser replies with one number for both, and the daemon finds descriptors in `/proc` by it. Moving every old inode at the lookup: readers that take no locks would get `ESTALE` at once, not after their lease.
- **WAL mode:** Its connections share the locks of the `-shm` file, and wrote the database through two inodes, also from two processes. One lost 10 of 94 commits. A lookup therefore moves an inode whose handles could only continue after a lock, so that no second one arises.
- **Later:** That move [mixed two versions in a mapping](lookup-moves-untouched-mapping.md), and [missed some cases](sqlite-wal-uses-two-inodes.md).
- **Cost:** A process that locks through both inodes conflicts with itself, and the `close` of one leaves the locks of the other.
- **Test:** `test_sqlite_connections_of_one_process_exclude_each_other`.
