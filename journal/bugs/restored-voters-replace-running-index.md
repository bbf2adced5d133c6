# Three voters from old images replaced a running index

- **Found by:** A model that tested the operator's tools.
- **How it showed:** The 3 founders of a cluster of 9 were restored and started together. Later files vanished on all voters, and removed ones were listed.
- **Cause:** They were all voters of their old configuration, so they skipped the lookup of registered voters. Their generation came from the clock and
  exceeded the running one, whose members took that as proof of a complete log.
- **Fix:** Every proposer waits for the lookup. If the generation is founded all the same, its [ancestry](../log-ancestry.md) shows that it lacks a write, and both
  logs stop as a conflict. That also covers a late voter with a greater generation than the restored ones.
- **Cost:** A recovery of all voters waits 0.8 s longer. A voter with the lost log stops a deliberately restored index until a recovery is forced. A new generation needs
  a checkpoint on each member. There is one new table and two message fields, which 0.3.0 ignores; a peer of 0.3.0 has no such protection.
- **Test:** `restored_voters.rs` of `heronfs-index`.
