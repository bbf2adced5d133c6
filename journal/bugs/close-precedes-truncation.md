# The `close` of a truncation succeeded before its commit on a busy host (partly open)

- **Found by** a model that checked histories: the audit read the old version after such a `close`, which succeeded in 8 of 8 attempts with every peer paused.
- **Cause:** the search for a duplicate gave up after 1,024 steps or 500 ms, and the mount then assumed one. Each ID that was allocated since the `open` took a step,
  and so did each descriptor of each new thread. From reading, any younger process of another user ended the search of a daemon without root too.
- **Fix:** the search lists the live processes, and reads those that are younger than the `open`, also after the IDs wrap around. It has no limit on its steps, and
  the timeout applies to one read. A process with hidden descriptors counts only if it descends from the opener or the closer; no test covers that rule.
  After 4 passes without a duplicate the truncation is committed, so a busy host errs towards an early empty version instead of a false acknowledgement.
- **Rejected:** searching only the opener's descendants misses the orphan of `sh -c 'job &' > file`.
- **Not fixed:** for a caller that `/proc` hides, the `close` of a shell's `dup2` looks like the last one. Committing there would empty the result at the start of every job.
- **Cost,** not measured: up to 4 listings of `/proc` for such a `close`, and none if the host has started no thread since the `open`.
- **Tests:** both cases of `test_close_acknowledges_a_truncation_on_a_busy_host` failed before. `test_close_acknowledges_the_truncation_of_a_hidden_process` is the expected failure.
  The test of a lazy unmount relied on the limit to reach a release, and now uses a hidden process.
