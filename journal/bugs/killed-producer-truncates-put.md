# `put -` stores the output of a killed producer (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** Without `--size`, the prefix is committed and `put` exits 0.
- **Cause:** A pipe reports the same end of file whether its writer has finished or died.
- **Fix:** None, and none was attempted.
- **Test:** `test_put_refuses_the_output_of_a_killed_producer` is the expected failure.
