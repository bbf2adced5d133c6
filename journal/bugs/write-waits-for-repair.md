# A write waits for a repair although 3 peers are healthy (open)

- **Found by** a model that tested uploads. 9e1822f showed it in 2 of 3 runs.
- **Symptom:** 4 clients wrote to 4 peers on links of 40 Mbit/s, and one peer was paused. In 11 of 15 runs a `put` idled for 12 to 19 s. Each succeeded.
- **Cause,** from 7 traces: the writer had skipped a healthy holder as slow, so one of a chunk's 3 copies was on the paused peer. The confirmation then waits for a repair. Why that starts late is not established.
  The same distribution of copies on idle links, made with two pauses, was repaired after 2 to 3 s in 5 of 5 runs.
- **Later observation:** in one more run, the first chunk with a copy on the paused peer had its third live copy 10 s after the pause. By reading, the repair waits for the failure
  detector, then for `UPLOAD_DELAY` (5 s) while the segment is being uploaded, and for `BUSY_RANK_DELAY` (6 s) for each candidate that does not claim it.
- **Mitigation:** each repaired chunk now restarts the [timeout of the confirmation](../copy-confirmation.md).
- **Not built:** sending the chunk again. The writer has released its bytes, a pipe cannot be read twice, and every chunk of an upload can have only 3 copies, so no bounded buffer suffices.
- **Test:** `write_needs_no_repair_if_a_holder_stalls_and_a_skipped_one_is_healthy` is the expected failure. It shows the dependence on a repair, not its delay.
