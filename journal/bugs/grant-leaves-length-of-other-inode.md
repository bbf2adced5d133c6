# After a lock through another descriptor, the last page of a file failed

- **Found by** a model that tested [the fix for the old end of `sendfile`](sendfile-reports-old-end.md). Before that fix, it took a file that had become shorter.
- **Symptom:** a descriptor was open while another host rewrote the file. Under a lock through a new descriptor, the mapping of the first got `SIGBUS`, and `cat` got `ESTALE` on the last page.
- **Cause:** the grant moved both inodes, but lowered the kernel's length only for the locking one.
- **Fix:** it lowers that of each moved inode, unless one of its handles must fail. `sendfile` through that handle would report the end of the file instead.
- **Not fixed:** beside such a handle, the others still fail on the last page. The kernel has one length for all, and an error is safer than a silent end. `test_grant_lowers_the_length_of_another_inode_beside_an_idle_reader` is the expected failure.
- **Cost (reasoned):** one task of the watchdog for each such inode.
- **Test:** `test_grant_lowers_the_length_of_another_inode_unless_that_must_fail` failed before.
