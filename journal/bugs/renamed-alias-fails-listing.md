# The first listing of a moved and renamed directory gets `ESTALE`

- **Found by** a model that tested moved directories. On 9e1822f the rename itself fails.
- **Symptom:** Another host moved a directory. A process that the daemon may not trace renamed it by bare names, and its first listing failed in 9 of 10 runs. A repeat succeeds.
- **Cause,** from reading: the rename leaves the directory's alias at the new name. The revalidation drops that, and the repeated lookup is taken for a restarted `rename`.
- **Fix:** the rename of a directory that the kernel has not moved records its destination as a name that has another inode.
- **Test:** `test_moved_directory_that_was_just_renamed_can_be_listed`.
