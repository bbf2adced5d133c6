# Index recovery

## Problem

A Raft member is one incarnation of a peer, so after a power cut no member exists. The group must continue from disks
of which two may be old or empty. The starting design decided the next generation by single-decree Paxos, with the best
log as the value.

## Options

**Paxos with the log as its value.** If the value is only a position, the one peer that has that log can fail after the
value is chosen, and the decided generation can never start. If acceptors copy the log first, the accept phase needs its
own snapshot transfer, and it changes what they report in later promises. Neither was built.

**An election with a larger quorum (chosen).** The ballot is the generation, and it is the high bits of the Raft term.
Only a peer whose own log is the best may propose. After its quorum is sealed, it appends the new configuration and
leads, and ordinary Raft replication and snapshots do the rest. A failed proposer leaves nothing to finish: the next
recovery takes a higher generation. Founding and forced recovery are the same code with other inputs.

The first sketch had one round, on the argument that the founding entry needs only an ordinary majority. That is wrong.
With 5 voters and one bad disk, B seals peers 1, 2 and 3, none restarted, which is a quorum. Peer 3 loses its promise
with its disk and promises the lower proposer A, which has also counted 2 from before. A commits on 3, 4 and 5, and then
B founds its generation without that entry. The fix is a second round without a value, in which the same incarnations
confirm that the promise is still their latest. It proves that the whole quorum was sealed at one instant.

A sealed peer does not run its own recovery against a live leader, as the starting design had it. It reports its seal,
and the leader, which has the best log, starts the next generation.

## Model check

`crates/heronfs-index/tests/recovery_model` uses stateright and calls the product's quorum function. It covers elections,
partial replication, joint consensus, removal, restarts, and disks that are rolled back or wiped any number of times.
Messages are abstracted into steps, a leader has one uncommitted entry at a time, and the confirmation round is one step.
With one bad disk the rule's margin is one, which makes 5 voters the smallest case in which a peer may be missing.

No violation, by exhaustive search:

| voters + spares | bad disks | recoveries | writes | elections | replacements | states |
|---|---|---|---|---|---|---|
| 9 | 2 | 1 | 1 | 0 | 0 | 1,745,130 |
| 7 | 2 | 2 | 0 | 0 | 0 | 13,544,770 |
| 5 | 1 | 3 | 0 | 0 | 0 | 28,760,315 |
| 5 | 1 | 2 | 1 | 0 | 0 | 4,372,977 |
| 5 | 1 | 2 | 0 | 1 | 0 | 8,566,867 |
| 5 + 1 | 1 | 1 | 0 | 0 | 1 | 2,913,548 |
| 4 + 1 | 2 | 1 | 1 | 0 | 1 | 2,932,454 |
| 3 | 2 | 1 | 1 | 2 | 0 | 115,930 |
| 3 | 2 | 2 | 0 | 1 | 1 | 4,701,090 |
| 3 + 1 | 1 | 2 | 0 | 0 | 1 | 4,800,356 |
| 3 + 2 | 1 | 1 | 0 | 0 | 2 | 3,092,715 |

Elections, replacements and a second recovery were not checked together with 9 voters; the random test covers that.

Five simpler rules each lose an entry: no seal, a seal that a restart forgets, counting in the applied configuration, no
confirmation round, and no margin for restarted peers. "The previous configuration" as the third defect found nothing,
because a joint configuration already covers both sets. The applied index can lag by two changes, and then it fails.

**The design's claim of any two bad disks is false for 3 voters.** The model found two executions:

1. An entry commits on 2 of 3 peers, and both disks are lost. No write is acknowledged on 2 peers, but a read may have
   seen it.
2. Peers a and b replace c, which is down, by d. Writes are acknowledged on a, b and d. Then a and b are wiped and c
   returns. The three are a quorum of c's configuration, and none knows of d.

The second needs three peers to fail. The strict fixes are worse: never replacing a failed voter of three leaves the
volume read-only, and not counting two empty disks makes two failures need an administrator. So it stays a documented
limit, with a test that asserts it. Such a proposer waits 1.5 s, in which a lookup normally finds d's better log and stops it.

## Tests of the implementation

The random test runs 3 to 16 peers through 1,200 steps of power cuts, partitions, pauses, loss, full disks and two bad
disks. Its first 2,000 seeds lost no write and gave no stale read, but 7 did not converge: a learner that lost its leader
before its first snapshot had no log to poll with and stayed forever. It now ends after 15 s. Reading those failures
also showed that a replaced peer with a seal above the current generation would never be told to delete its state.

Each of these changes to the code fails at least one scenario test: no fsync of the seal, no fsync of the log, no
margin, an acknowledgement from 2 peers, a read confirmed by an earlier heartbeat round, and counting in the applied
configuration. The last one passed every scenario at first, and now has its own.
