# A cycle of waits between mounts got no `EDEADLK`

- **Found by** models that checked the locks, and recorded as a limit.
- **Symptom:** Two processes that locked two files in opposite orders waited for good.
- **Cause:** Each mount knew only its own waits.
- **Fix:** After 2 s, a request publishes a random label on the files that its wait keeps locked, and forwards the greater labels of the file that it waits for. The request whose label returns fails. Labels are shared locks on unused node IDs, so no stored format changes; the query `ListLockedNodes` reads them.
- **Considered:** Without a new query, waiters could count the length of their chain up to a limit. That would fail a long chain without a cycle, and those behind a cycle.
- **Limits:** Release 0.1.0 does not answer the query. A request publishes at most 256 labels.
- **Cost:** A request that has waited for 2 s while it has other POSIX locks adds a query to each poll, and two commits for each label and file (reasoned).
- **Test:** `test_cycle_between_mounts_gets_edeadlk`, with a wait within one mount, two volumes, and waiters behind the cycle.
