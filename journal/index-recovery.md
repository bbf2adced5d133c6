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

Five simpler rules of recovery each lose an entry: no seal, a seal that a restart forgets, counting in the applied configuration, no
confirmation round, and no margin for restarted peers. "The previous configuration" as the third defect found nothing,
because a joint configuration already covers both sets. The applied index can lag by two changes, and then it fails.

**The design's claim of any two bad disks is false for 3 voters.** The model found two executions:

1. An entry commits on 2 of 3 peers, and both disks are lost. No write is acknowledged on 2 peers, but a read may have
   seen it.
2. Peers a and b replace c, which is down, by d. Writes are acknowledged on a, b and d. Then a and b are wiped and c
   returns. The three are a quorum of c's configuration, and none knows of d.

The first stays a documented limit. The second was one at first, with a delay of 1.5 s in which a lookup normally found d.

## The third voter

The second execution loses acknowledged writes, so it had to go. Three scenario tests reproduced it first: with wiped disks,
with restored ones, and with c failing at each step of the change.

| option | result |
|---|---|
| A group of 3 counts at most one empty disk | Covers wipes only. With two restored backups, a, b and c are byte for byte what a power cut before the change leaves. |
| The recovery polls the whole swarm | Finds d only if d is reachable. |
| No automatic recovery with 3 voters | Every restart of a small cluster would need an administrator. |
| A recovery also needs the learners, and all three store the learner first | Safe, but a learner that dies during a long snapshot blocks a recovery. Not built. |
| All three outgoing peers store the joint configuration before a write is acknowledged (chosen) | The quorum rule is unchanged, and larger groups satisfy it by their majority. |

The first row shows that safety, automatic recovery and the automatic replacement of an unreachable third voter cannot all
hold. The replacement gave way: it needs `volume recover --force`, which loses nothing here, because every acknowledged write is on
both survivors. One exception keeps the common case automatic. A wiped peer returns with a new ID, and a new peer at a voter's address
stands for that voter. If the old peer was in fact only switched off and later returns at another address, it is a third bad disk.

Three things surfaced while building it:

- A voter that restarts between the proposal and its copy of the joint entry cannot rejoin, because Raft adds no learner in a joint
  configuration. The leader starts a generation instead, as it does for a sealed voter.
- A forced recovery could leave one voter, whose later backup then restarted the group by itself and hid newer writes. Fewer than 3
  voters no longer recover without force.
- A peer that was wiped and restarted within the failure timeout became a fourth voter beside its dead predecessor. The next power
  cut would then have needed all four. It now replaces the voter at its address.

**The first version of the rule was not enough.** It passed the scenarios and the model with one recovery. With two, the model lost a
write that was acknowledged in the joint configuration on the three outgoing voters only. A backup had an abandoned entry that left the
joint configuration, and recovered with the incoming voters, of which the intact one lacked the write. A write now needs three peers in
each half.

Two other losses in the larger searches were errors of the model, which acknowledged what the product does not: it counted the copy of
a leader that is only a learner, and it counted a new leader's first entry in the previous configuration. It now counts the voters of
the last configuration, as the product does. Without either half of the rule it loses an entry; these are the sixth and seventh simpler
rules. With both, and two bad disks, there is no violation:

| voters + spares | recoveries | writes | elections | replacements | states |
|---|---|---|---|---|---|
| 3 + 1 | 1 | 1 | 0 | 1 | 860,574 |
| 3 + 1 | 1 | 1 | 1 | 1 | 33,128,721 |
| 3 + 1 | 2 | 0 | 0 | 1 | 11,498,150 |
| 3 + 2 | 1 | 0 | 0 | 2 | 8,204,969 |
| 3 | 2 | 0 | 1 | 1 | 5,871,999 |

The searches of larger groups were repeated with this model, and found no violation either.

The model does not cover the exception for an address; the scenario tests and the simulator do. Growth was added later, with
[bugs/old-disk-replaces-index.md](bugs/old-disk-replaces-index.md).

## Scrubbing the database

redb's own integrity check needs exclusive access and blocks every group for the whole file. The layer under redb already has a
checksum of each page, so the scrub reads 256 KiB every 16 ms through it, and now covers the header too. It cannot tell a free page
from a live one. Discarding the database for a free page would turn a harmless flip into an empty disk, so a mismatch only closes
it, and the check at the next open decides.

Its test with real processes failed now and then, which was first blamed on a commit that moved the damaged row. It was a defect:
the first pass was scheduled in `handle_timeout`, and an idle follower may never have a timeout. With 40 copies of the test at
once, 6 hung before the fix and none after it.

## Tests of the implementation

The random test runs 3 to 16 peers through 1,200 steps of power cuts, partitions, pauses, loss, full disks and two bad
disks. Its first 2,000 seeds lost no write and gave no stale read, but 7 did not converge: a learner that lost its leader
before its first snapshot had no log to poll with and stayed forever. It now ends after 15 s. Reading those failures
also showed that a replaced peer with a seal above the current generation would never be told to delete its state.

Each of these changes to the code fails at least one scenario test: no fsync of the seal, no fsync of the log, no
margin, an acknowledgement from 2 peers, a read confirmed by an earlier heartbeat round, and counting in the applied
configuration. The last one passed every scenario at first, and now has its own.

## Wiped voters in groups of 3 to 8

A wiped data directory gives a peer a new ID, and a recovery counted replies by ID. The scenario tests and the simulator wipe only
the content, so they missed that 8 peers with 2 wiped, or 6 with 1, never recovered from a power cut.

| option | result |
|---|---|
| Lower the quorum for even sizes, whose majorities overlap in two voters (kept) | 6 of 8 and 5 of 6 suffice. It does not help 4, 5 or 7 voters. |
| Any peer at a voter's address counts as that voter with an empty disk | Lost a write in the model, and another in the simulator; see below. |
| The same for 9 voters | Not built. On a campus with DHCP it would use up the two tolerated disks although none has failed, and 7 of 9 need no substitute. |
| Below 9 voters, a peer that was first started at that address counts, and the margin is always two (chosen) | No violation. |

The model passed with one recovery and failed with two. The cause, inferred from the steps and confirmed by the fix: a replaced voter can
return without a restart, as from a suspend, and then did not raise the quorum. Groups below 9 therefore treat every voter as restarted.
Then a simulator seed restored two backups of a former group of 3 while an unrelated peer had been given the third address, and the old
group revived. A substitute must now be at the address at which its ID was created.

Exhaustive searches with two bad disks, of which each voter with a substitute is one, and may keep running:

| voters | substitutes | recoveries | other steps | states |
|---|---|---|---|---|
| 3 | 2 | 2 | | 933,956 |
| 3 | 1 | 1 | a write, a replacement | 2,749,879 |
| 4 | 1 | 2 | | 920,893 |
| 4 | 2 | 2 | | 6,252,000 |
| 4 | 2 | 1 | a write, an election | 2,053,312 |
| 6 | 0 | 2 | | 3,058,163 |
| 7 | 2 | 1 | a write | 6,151,279 |
| 8 | 0 | 1 | a write | 667,700 |
| 8 | 2 | 1 | a write | 19,516,313 |

With 5 voters, two substitutes and a third bad disk, the model loses a write, so three empty disks still need a forced recovery.

## Removed voters in the list of members

`group_replaces_failed_voters_until_none_of_the_first_remains` failed now and then. A removed voter that restarts registers again before it learns
of its removal, and `volume voters` listed it as missing until the registration expired. The test's wait for a settled list took over 14 s in 110 of
113 runs, and so raced the group's ordinary rebalancing after 20 s. The list now omits a peer that has no state and that the latest configuration
does not name (b85fd0c). The test keeps its assertions, and has one more for this.
