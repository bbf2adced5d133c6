# A write waits for a repair although 3 peers are healthy (open)

- **Found by** a model that tested uploads. 9e1822f showed it in 2 of 3 runs.
- **Symptom:** 4 clients wrote to 4 peers on links of 40 Mbit/s, and one peer was paused. In 11 of 15 runs a `put` idled for 12 to 19 s. Each succeeded.
- **Cause,** from 7 traces: the writer had skipped a healthy holder as slow, so one of a chunk's 3 copies was on the paused peer. The confirmation then waits for a repair. Why that starts late is not established.
  The same distribution of copies on idle links, made with two pauses, was repaired after 2 to 3 s in 5 of 5 runs.
- **Attempts:** none. The writer has released the bytes of a stored chunk, so it cannot send them again.
- **Test:** `write_needs_no_repair_if_a_holder_stalls_and_a_skipped_one_is_healthy` is the expected failure. It shows the dependence on a repair, not its delay.
