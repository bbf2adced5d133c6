# How a draft fails

**Problem.** In 0.3.0 a draft could end in a direct commit, the queue, a replay, a refused writeback or the stop. Each told other recipients, or none, and testers
found eleven ways to a marker or a successful `sync` beside lost bytes.

## Who learns of a failure

`operations/failed_drafts.rs` has every such end. It always tells the node, the name and the whole mount. The writers are harder, because a later change
must fail only if no call has reported the error.

| option | outcome |
|---|---|
| Fail the session's next change after every failure | Rejected: the `unlink` or the retry of a program that has handled `EDQUOT` would get `EIO`. |
| Keep the error until the recovery file is handled | Rejected: it blocks the `rm` that frees the quota. |
| Read the closer's system call | Rejected: it needs the right to trace. |
| **Mark each handle that may have changed the draft, until a call reports the error** | Chosen. A mark that reaches an exit, a release or the end of a redirection goes to the session. |

A shell ends a redirection with `dup2`, whose flush error Linux discards. Its handle is known by a `close` of the opener before the first write. A program that was started with `> file`
and checks its own `close` looks the same, so its session gets one `EIO` too many.

After a crash the writer's own descriptor fails, so the session gets the error only once that process has exited, and only on the same mount point.

## Checksums of a checkpoint

The bytes of an open draft change after its checkpoint, and a newer block must not count as damaged.

| option | outcome |
|---|---|
| Verify every block | Rejected: each overwrite of HDF5 or a mapping would damage the recovery file. |
| Sync a mark at the first overwrite after each checkpoint | Rejected by estimate: 6,000 files at 15 ms would stall the writes for 90 s in every 15 s. |
| Trust the checksums unless the file's time has changed | Rejected: an append would disable them, and the clock is coarse. |
| **An epoch in the reserve of the commit record, synced only when it leaves 0** | Chosen. Appended files are always verified; overwritten ones in the same boot, unless they were overwritten again. |

The new fields follow the description of 0.3.0, which ignores them, so they need no feature level.
