# An interrupted `put` replaced a later write

- **Found by** a model that tested the connectors under faults.
- **Symptom:** 4 s after a second `put` was acknowledged, the upload that Ctrl-C had interrupted committed over it.
- **Cause:** fsspec awaits a task for each file with `asyncio.wait`, which passes no cancellation on. Also, tokio's `abort` returns before the future is
  dropped, and only that drop orders a sent commit before later ones.
- **Fix:** every bulk call uses a task group, a blocking call waits for the end of its coroutine, and `Task.cancel` drops the future itself.
- **Cost:** `copy` stops at its first error, like the other calls.
- **Tests:** `test_no_task_outlives_an_interrupted_call`.
