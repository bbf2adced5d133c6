# `put` refuses complete input if the process that feeds its writer is killed (open)

- **Found by:** a model that tested [the fix for `tee`](fifo-hides-killed-producer.md), of which this is a regression. 9e1822f holds.
- **Symptom:** In `dispatcher | worker`, the worker fed `put -` and the dispatcher got `SIGKILL`. `put` stored nothing, and blamed that signal. Nothing acknowledged is lost.
- **Cause:** The search follows the standard input of every writer.
- **Not fixed:** Such a worker has the same descriptors as `tee`, whose output would be truncated. A refusal is the safer error.
- **Test:** `test_put_accepts_complete_output_although_the_writers_input_is_killed` is the expected failure.
