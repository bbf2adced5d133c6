# A reader detached the holder's writes from its lock

- **Found by** a model that checked recorded histories.
- **Symptom:** beside a reader without a lock, a holder that opened its file again lost the lock's protection. Its `close` replaced the next holder's acknowledged version.
- **Cause:** a grant stored the index lock in the inodes that existed then. The outdated reader made each later lookup return a new inode, which had none.
- **Fix:** the lock belongs to the node. Commits look it up, and a release lists the node's inodes at that time, also the detached ones.
- **Cost:** one more mutex for each read and write, and a hash lookup while the mount has locks. Reasoned, not measured.
- **Test:** `test_reader_without_a_lock_does_not_detach_a_writer_from_it`.
