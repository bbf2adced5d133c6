# An idle SQLite connection with `mmap_size` failed another writer

- **Found by** a model that reran a stress test of SQLite on two mounts. 9e1822f has the bug too.
- **Symptom:** about 1 in 100 transactions got "attempt to write a readonly database" (`SQLITE_READONLY_DBMOVED`). None was lost.
- **Cause:** a connection that opens while its process has the shared lock requests none itself. After another host's commit it counted as a mapping that takes no locks, so lookups returned a new inode, and the writer saw a moved file.
- **Fix:** an unlock marks the other connections of its process as users of locks, as a grant does.
- **Cost:** none.
- **Test:** `test_sqlite_writes_beside_a_mapped_connection_that_has_shared_a_lock` failed before.
