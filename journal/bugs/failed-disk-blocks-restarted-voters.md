# A running voter with a failed disk kept restarted voters out for good

- **Found by:** a model that analyzed seeds 682, 1353 and 1521 of the simulator at 3ddeaf9, and one that checked histories. 9e1822f has it too.
- **Symptom:** With one read-only disk and 4 restarted voters of 9, or two hung disks and one restart among 5, no write succeeded again.
- **Cause:** The voter with the failed disk answered heartbeats, so the leader kept its majority and no recovery began. The change of members
  that readmits a restarted voter needed that disk.
- **Fix:** A leader whose commit index has stalled for 10 s founds a new generation once a restarted voter reports.
- **Cost:** A restart during such a stall on slow disks now causes a recovery. Not timed.
- **Test:** `restarted_voters_rejoin_a_leader_whose_majority_includes_a_disk_that_stores_nothing` failed before.
