# The first listing of a moved and renamed directory gets `ESTALE` (open)

- **Found by** a model that tested moved directories. On 9e1822f the rename itself fails.
- **Symptom:** Another host moved a directory. A process that the daemon may not trace renamed it by bare names, and its first listing failed in 9 of 10 runs. A repeat succeeds.
- **Cause,** from reading: the rename leaves the directory's alias at the new name. The revalidation drops that, and the repeated lookup is taken for a restarted `rename`.
- **Attempts:** None. Storing the destination in `replaced_locations` should cover it.
- **Test:** `test_moved_directory_that_a_hidden_caller_has_renamed_can_be_listed`, expected to fail.
