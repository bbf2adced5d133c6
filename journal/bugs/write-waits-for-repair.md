# A write waits for a repair although 3 peers are healthy (open)

- **Found by** a model that tested uploads. 9e1822f showed it in 2 of 3 runs.
- **Symptom:** 4 clients wrote to 4 peers on links of 40 Mbit/s, and one peer was paused. In 11 of 15 runs a `put` idled for 12 to 19 s. Each succeeded.
- **Cause,** from 7 traces: the writer had skipped a healthy holder as slow, so one of a chunk's 3 copies was on the paused peer. The confirmation then waits for a repair. Why that starts late is not established.
- **Attempts:** none.
- **Test:** none. The trigger depends on the timing of real transfers.
