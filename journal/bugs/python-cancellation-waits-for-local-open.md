# Ctrl-C froze a Python process whose `put` was blocked in a local open

- **Found by** a model that compared the package with that of release 0.3.0. No release has the bug.
- **Symptom:** with a FIFO in the tree, Ctrl-C or `timeout=` stopped every thread of the process for good.
- **Cause:** the open ran in the poll of the future, and a cancellation waits for that poll while it holds the GIL.
- **Fix:** the open runs on a blocking thread.
- **Cost:** that thread stays until the open returns.
- **Tests:** `test_put_times_out_while_its_local_open_blocks`.
