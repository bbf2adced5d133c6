# `close` succeeded for a file that a collected wrapper had discarded

- **Found by** a model that tested the connectors under faults.
- **Symptom:** a function wrote through `io.TextIOWrapper(file)` and returned. The caller's `with` block succeeded, and the old version stayed.
- **Cause:** the discard marked the file as closed, so `close` had nothing to do.
- **Fix:** a file keeps its failure, and raises it at each `close` and `__exit__`. Only the finalizer's own call is exempt.
- **Cost:** `discard` inside a `with` block makes the block raise `ECANCELED`.
- **Tests:** `test_file_that_a_collected_wrapper_has_discarded_is_not_acknowledged`, `test_discarded_file_raises_at_each_close_and_exit`.
