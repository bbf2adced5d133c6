# A cached read froze a peer whose disk stalled

- **Found by** a model that tested the core. 9e1822f has the bug too.
- **Symptom:** an ext4 disk completed no write for 25 s while jobs read cached chunks. The peer stopped answering probes and Raft, and left the ring.
- **Cause:** the test for resident pages maps the chunk file. `mmap` updates the access time with the process's address space locked, and that update waited for the journal.
- **Fix:** the one function that maps files sets `O_NOATIME` first, which also covers the index's file and later reads of the descriptor.
- **Rejected:** the flag at `open`, which fails for a file of another owner.
- **Cost:** two `fcntl` calls for each mapping; not measured.
- **Test:** `mappings_and_later_reads_do_not_update_the_access_time` failed before.
