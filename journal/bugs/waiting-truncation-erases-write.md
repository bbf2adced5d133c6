# A truncation that waited for a lock erased the holder's later write

- **Found by** a model that tested locks.
- **Symptom:** `exec 9> f; flock 9` left an empty file, although the holder on another host had appended and fsynced during the wait.
- **Cause:** the grant moved the inode to the holder's version and kept the truncation, whose condition then held. The first lock of a new name did the same if another host had created it.
- **Fix:** both discard a truncation without writes once the file has changed, because it came first. If the change was an append, the truncated bytes remain, so the next `fsync` gets `ESTALE`.
- **Cost:** in that case the file keeps bytes that a local disk would have dropped.
- **Test:** `test_truncation_before_a_lock_keeps_what_the_holder_writes_later`.
