# With 2,000 volumes, a wiped peer never rejoined

- **Found by:** A model that tested the index.
- **How it showed:** It was a voter of a few dozen groups after 120 s, and writes to the others failed.
- **Cause:** Each invitation beyond 512 evicted a group, which returned with a new member ID before its `Join` arrived.
- **Fix:** A group that had a message in the last minute stays. The peer keeps its registration times in order, and runs at most 16 deletion
  checks at once.
- **What failed:** The first change alone reached 4 of 2,001 groups. Each input of the control thread visited every hosted group and every
  deletion check, so the leaders lost their quorums.
- **Cost:** Reasoned: memory for each group that invites the peer. The case of 2,000 volumes passes in 42 s, their creation included.
- **Test:** `wiped_peer_joins_while_many_other_groups_invite_it`.
- **Open:** With four cores for the three peers, the peer rejoined within 30 s in 2 of 2 runs. While other tests used those cores, it reached
  1,379 of 2,001 groups in 120 s, and 7 of 8 writes failed. That run was not profiled, and no deterministic test shows it.
