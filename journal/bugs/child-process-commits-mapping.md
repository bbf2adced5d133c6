# Each child process commits its parent's mapping (open)

- **Found by** a model that tested [the fix for mappings beside locks](unlock-commits-earlier-stores.md). 9e1822f has the bug too.
- **Symptom:** a job modified a `numpy.memmap` of 16 MiB and ran `true` in each step. It died of `SIGBUS` at a quota of 64 MiB. Without the children it completed.
- **Cause:** `exec` closes the child's copy of the descriptor. The kernel names no process for a store, so every `close` commits the stores.
- **Attempts:** none. Skipping the commit for a process that did not open the file would leave the stores of a forked worker unacknowledged at its `close`.
- **Test:** `test_child_process_commits_no_mapping_of_its_parent` is the expected failure.
