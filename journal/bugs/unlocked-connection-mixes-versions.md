# A SQLite connection without locks read two versions in one query

- **Found by:** a model that read [the fix for moved mappings](lookup-moves-untouched-mapping.md).
- **Symptom:** A read-only connection with `nolock=1` and `mmap_size` had started a query. After another host had replaced the file and a lookup had followed, the query returned rows of both versions.
- **Cause:** The kernel's attributes were valid for 50 ms after the read of the header, so the daemon saw no later `read`. It took the connection for an idle one, whose inode a lookup may move.
- **Fix:** While a descriptor looks like such a connection, each `read` reaches the daemon. The second one ends that state.
- **Cost:** One more request for a descriptor with `O_NOFOLLOW`, and one for each `read` of the file beside an idle connection.
- **Test:** `test_connection_without_locks_reads_one_version_of_a_mapped_database` failed before.
