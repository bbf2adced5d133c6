# A lookup moved a mapping to another host's version

- **Found by** a model that tested [the fix for WAL mode](sqlite-connections-share-lock.md), of which this is a regression.
- **Symptom:** A job read a header with `read` and mapped the file. After another host's rewrite the mapping had the new bytes, and its stores were committed into them.
- **Cause:** The lookup took every read-write handle without a page read for one without a mapping. The daemon sees no `mmap`, nor a fault on a page that another handle has cached.
- **Fix:** The lookup moves an inode only if each handle has read a database header as SQLite does.
- **Failed attempt:** Also moving handles that had requested a lock. A job that had read its header under an `flock`, and released it, still mixed the versions.
- **Cost:** An encrypted SQLite database has no such header, so its connections get [the refusal](sqlite-wal-uses-two-inodes.md) instead of the move. Other programs that lock get a second inode, with [its conflicts](disjoint-ranges-conflict-on-one-mount.md).
- **Test:** `test_lookup_does_not_move_an_untouched_mapping_to_a_replacement`.
