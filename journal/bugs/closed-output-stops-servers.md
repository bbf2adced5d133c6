# `s3` and `dashboard` exited without a standard output

- **Found by** a model that tested the operator's tools. It is a regression of [the fix for closed streams](closed-standard-input.md).
- **Symptom:** `heronfs s3 >&-` exited 1 at its start.
- **Cause:** Both returned the error of printing their address.
- **Fix:** They print it to standard error instead, and run.
- **Cost:** None.
- **Test:** `test_server_runs_without_a_standard_output` failed before.
