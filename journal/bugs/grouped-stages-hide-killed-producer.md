# `put` missed a killed producer in a subshell's pipeline (partly fixed)

- **Found by** a model that tested `put` from pipes. 9e1822f has the bug too.
- **Symptom:** `(dump | gzip) | heronfs put - PATH` stored a valid archive of a truncated dump, and exited 0.
- **Cause:** `gzip` only inherits the pipe from its shell, so the search did not follow its input. The shell exits with the status of `gzip`.
- **Fix:** the search also follows the input of such a stage, unless that is the shell's own.
- **Open,** with no attempt: 3 of the finder's 8 forms. They are `2>&1` on the last stage, `gzip -c <(dump)`, and a FIFO that its writer sees under another path.
- **Cost:** `put` also refuses the output of a script that recovers from such a crash.
- **Tests:** the case "grouped stages" of `test_put_follows_fifos_to_a_killed_producer` failed before. `test_put_follows_a_fifo_argument_to_a_killed_producer`
  is the expected failure for an input that is opened by name; `test_put_finds_a_killed_producer_on_a_hard_link_of_its_fifo` is that for the other path,
  and `test_put_accepts_the_output_of_a_script_that_recovers_from_a_killed_stage` that for the cost.
