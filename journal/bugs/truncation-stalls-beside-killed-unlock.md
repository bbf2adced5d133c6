# `truncate` by path beside a killed unlock stalled the mount for `--timeout`

- **Found by** the project's own list of known issues.
- **Symptom:** all changes of the mount waited.
- **Cause:** the truncation suspends the writeback for which the unlock waits, and only the timeout made it return `ESTALE`, after which the kernel repeats it.
- **Fix:** it returns that once one writeback of its file has lasted 250 ms.
- **Cost:** the caller gets `ESTALE` if the repeated call meets such a writeback too.
- **Test:** `test_truncation_does_not_block_the_writeback_of_a_killed_unlock`, whose strict case was an expected failure.
