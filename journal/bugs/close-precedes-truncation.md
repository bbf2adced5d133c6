# The `close` of a truncation succeeded before its commit on a busy host

- **Found by** a model that checked histories: the audit read the old version after such a `close`, which succeeded in 8 of 8 attempts with every peer paused.
- **Cause:** the search for a duplicate gave up after 1,024 steps or 500 ms, and the mount then assumed one. Each ID that was allocated since the `open` took a step,
  and so did each descriptor of each new thread. From reading, any younger process of another user ended the search of a daemon without root too.
- **Fix:** the search lists the live processes, and reads those that are younger than the `open`, also after the IDs wrap around. It has no limit on its steps, and
  the timeout applies to one read. A process with hidden descriptors counts only if it descends from the opener or the closer.
  After 4 passes without a duplicate the truncation is committed, so a busy host errs towards an early empty version instead of a false acknowledgement.
- **Rejected:** searching only the opener's descendants misses the orphan of `sh -c 'job &' > file`.
- **Not fixed:** for a caller that `/proc` hides, the `close` of a shell's `dup2` looks like the last one. Committing there would empty the result at the start of every job.
- **Cost,** not measured: up to 4 listings of `/proc` for such a `close`, and none if the host has started no thread since the `open`.
- **Tests:** both cases of `test_close_acknowledges_a_truncation_on_a_busy_host` failed before. `test_close_acknowledges_the_truncation_of_a_hidden_process` is the expected failure.
  The test of a lazy unmount relied on the limit to reach a release, and now uses a hidden process.

## Independent test

A model that wrote none of the search looked for misses, each of which shows other clients an empty version. A daemon without `CAP_SYS_PTRACE` stood in for one without root.

| holder of the duplicate | result |
|---|---|
| The opener's process, after the opening thread has ended, when a child closes its copy at `execve` | Missed, as by reading in 0.2.0. Fixed: the search uses the ID of the process. |
| A child whose main thread has ended | Missed, because its `fdinfo` is empty. Fixed: the search then reads its threads. |
| The closer itself, hidden by `hidepid` | Missed, because `ENOENT` counted as its end. Fixed: only `ESRCH` from signal 0 does. |
| A caller or a child with hidden descriptors | Assumed, as designed. |
| None, beside an unrelated younger process with hidden descriptors | The `close` waits for its commit, as designed. |
| An orphan with hidden descriptors | Missed; open, with an expected failure. To count every hidden process would restore the false acknowledgement. |

From reading, the search also misses a child that `hidepid` hides, a descriptor that was sent to an older process, and an orphan once the IDs have wrapped past the `open`.
The tests are in `tests/test_mount_empty_files.py`; those of the three fixes failed before.

## In doubt, the truncation is committed

A `close` that may be the last one now commits the empty file as an implicit version: if `/proc` hides a process or stalls, or if the descriptor that it shows can belong to another handle.
The job's output replaces that version without retention, and the old version stays retained. The cost is that other clients see an empty file during `sudo job > file`, or a job in a container that the daemon cannot see.

A first attempt counted every other handle with the same flags as doubt. Concurrent `(flock 9; ...) 9> lock` then committed their truncations without the lock, and one got `ESTALE`.
A descriptor is now in doubt only if its process descends from the opener of such a handle.

`test_close_acknowledges_the_truncation_of_a_hidden_process` and `test_close_acknowledges_a_truncation_beside_another_writable_descriptor` failed before. The test of a hidden child became an expected failure.
