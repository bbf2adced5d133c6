# Telling a complete log from a restored one

**Problem.** A greater generation always replaced a lower one. That is right only if its founders were a recovery quorum with at most two old disks. Restored
voters of an earlier, smaller configuration are such a quorum by their own count, and replaced an index of six running voters in 5 of 6 runs.

| option | result |
|---|---|
| Always look up the registered voters first | Kept, because the restored voters then rejoin without a stop. It does not cover a cut link, or later voters that start a few seconds afterwards. |
| A leader that still has its quorum refuses to yield | Not built. After a power cut of all, neither side has a running quorum. |
| Compare the other's applied entry with the own log | Not built. The restored side compacts its log, and then cannot tell. |
| Record the history of generations in the configuration or the state machine | Not built. It needs a feature level, and the state machine does not know log positions. |
| **Each peer stores where its log left each generation** | Chosen. That is a fact about a generation which never changes, so a rollback to 0.3.0 leaves it incomplete but never wrong. |

**What failed.** The first version compared the last applied entry. Two of three voters can commit a change of members, which an ordinary recovery may lose, so
two tests of groups of 3 stopped at a false conflict. The comparison now uses the last applied request.

**Why both sides stop.** Either may have acknowledged writes, and only the administrator knows whether the restore was meant. A late voter used to discard
the only copy of the later index without a word. The simulator's run with restored voters now selects the restored log as the manual says.

**Limits.** A log that is over 63 generations behind, or from before the first generation that a peer of this release founded, is replaced without a comparison.
