# `put -` stored the output of a killed producer (partly open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** Without `--size`, the prefix was committed and `put` exited 0.
- **Cause:** A pipe reports the same end of file whether its writer has finished or died.
- **Fix:** Before it reads, `put` finds the topmost processes whose standard output is its pipe, and opens a pidfd for each. At the end it reads
  their status from `/proc`, or from the pidfd once they are reaped (Linux 6.15). `SIGKILL` or a crash, also as a shell's exit code, refuses the write.
- **Considered:** Refusing for any signal or exit code would discard streams that cannot be repeated: `SIGTERM` is the usual end of `tail -f`,
  and `grep` and `diff` exit 1 with complete output.
- **Regression:** A model found that the fix discarded the log of a crashed job (`job 2>&1 | put -`), and missed earlier stages. A stage that shares the pipe
  with its standard error is now exempt, and the search follows standard inputs.
- **Other writers:** The search now compares paths, and reads every descriptor of the parent, the grandparent and their children, so it finds the writer of a FIFO, of `>(put -)`, and a parent that feeds `put`. Only a
  signal counts for those that use another descriptor than 1. It runs before `put` connects, and again at the first byte if the pipe was empty.
  A process that only inherits its descriptors is ignored, since a killed helper may have written nothing.
- **Failed attempt:** Reading the descriptors of all processes took 0.55 s for each `put` of root on a busy host with 58,000 of them.
- **Later:** The search [stopped at `tee` and at FIFOs](fifo-hides-killed-producer.md).
- **Exit codes stay ignored:** `grep -r`, `find` and `tar` also exit 1 or 2 after output that their users store today. A short producer ends before the search,
  so such a script would fail at random.
- **No fix exists** for a producer that was reaped before `put` started. The kernel then has only the pipe's bytes, which are those of a successful
  run. A process of another user is not visible either.
- **Cost:** One or two searches, each with a read and two `readlink` calls for each process, if the input is a pipe.
- **Test:** `test_put_refuses_the_output_of_a_killed_producer`, `test_put_refuses_the_output_of_a_killed_producer_on_a_fifo`,
  `test_put_refuses_the_output_of_a_killed_producer_on_another_descriptor`, and
  `test_put_finds_a_producer_that_starts_after_it`. Expected failures: `test_put_refuses_the_output_of_a_producer_that_was_killed_before_its_start`,
  `test_put_refuses_the_output_of_a_killed_producer_of_another_user`, `test_put_refuses_the_output_of_a_producer_that_fails` and `test_put_refuses_the_output_of_a_shell_that_continues_after_a_killed_command`.
