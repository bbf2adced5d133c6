# Ending the support for programs of release 0.1.0

## The problem

Release 0.2.0 ran beside 0.1.0 until `upgrade finalize`, so it kept a second clock rule, consensus over the control connection, forced recoveries
without epochs, and fallbacks in founding and in the path check. A cluster that nobody finalized kept every fault of those rules: seven known issues.
Data of level 1 must still open, and 0.2.0 must still run beside this release, finalized or not.

## How a cluster gets to level 2

| option | outcome |
|---|---|
| Raise `FeatureLevel::MIN`, so that each peer announces level 2 from its start | Rejected by reading. The `bootstrap` of 0.2.0 takes a level above 1 as proof of a root index, and would found none. One machine that installs the package early would make every neighbor of 0.1.0 exit. |
| Refuse writes until `upgrade finalize` | Rejected by reading. Maintenance and the finalization itself are log commands, so the old rules would stay. A never finalized 0.2.0 would lose its rolling upgrade. |
| Propose level 2, and announce nothing | Rejected by reading. A voter of 0.2.0 could pass such an entry to one of 0.1.0. |
| Propose level 2, ignore peers below it, and announce it with the first leadership | Built. A leader has a quorum that supports level 2, and the existing order of frames tells each peer the level before the first entry. |

With a real build of 9e1822f on 5 peers, one run each:

- One peer upgraded: the other four kept running and served reads and writes. It logged the upgrade step.
- A never finalized 0.2.0 was upgraded peer by peer under writes of both releases, and rolled back.
- 0.2.0's `bootstrap` founded a cluster on three peers of this release and two of its own.

The root group still has level 1 until `finalize`, which also converts edited files. So `upgrade status` keeps saying that it is due.

## Telling a client of 0.1.0 from one of 0.2.0

Their handshakes and requests are equal. But the transport of both answers `GetFeatureLevels`, also in a client, so the peer asks. Requests wait for the
answer: otherwise the first one of each connection, which can be a write, would pass. That costs a client of 0.2.0 one round trip for each connection.
A current client states its level in a frame that 0.2.0 skips, and pays nothing.

The refusal ends two faults that had no other fix. A mount of 0.1.0 reserved no names, so PutObject could remove the directory of its job. An
endpoint of 0.1.0 copied the hashes of an edited file's earlier content.

## What stays

- The time in a forced generation. It no longer orders recoveries, but without it two from disjoint voters would get the same generation, and
  so the same terms, once in 64 times.
- The encoding of commands of level 1. Only tests use it, to write the logs that an upgrade finds.
- The checks of a data directory without the files `cluster` and `cluster_size`, and the conversion of edited files. They are for old data.
