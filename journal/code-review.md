# Code reviews

The code is model-reviewed: a model that did not write it read it for wrong results, repeated logic, files with several jobs, dead
code and vocabulary. It read the namespace, the mount, the client, the simulator's clients and checks, most of the S3 endpoint and the
file commands, and the index's storage and request path. Of the other crates it read only the changes from b4cf2c6 to 06a7341,
and of the additions to `tests/audit` only the lines that they removed.

## Bugs

| finding | how it showed | fix |
|---|---|---|
| Format 2 added a nonce to `Begin`, which is also a log entry. A format 1 cluster that had stopped during an upload never answered after its upgrade. | Reading the types' diff; then a fixture with that entry unapplied, whose `cat` failed after 120 s. The old fixture's `Begin` entries were all applied. | A payload that ends before the nonce is decoded without one. |
| `undelete` and `restore` took the retained version with the largest number. After `mv backup file; rm file` they brought back the file that the rename had replaced. | Reading. | They take the latest time of removal. |
| `fsck` counted the overwritten chunks of an edited file, so it could report a readable file as unreadable. | Reading. | It counts the chunks of the file's slices. |
| The error for a key file's line such as `secret-key: "c2VjcmV0=="` quoted the secret as its key. | Reading, after generated variants of that file. | Only a bare key is quoted. |
| `statfs` omitted reservations, which the quota counts. | Reading. | It adds them. |

The record's version byte cannot select the decoder of `Begin`: a voter that catches up stores the old payload in a new record.

`format-1-unapplied.tar.gz` was made with `heronfs dev --peers 5 --chunk-size 64KiB` of the tag `baseline`. One peer was killed after
the first `put`. Then came a second `put`, `mkdir`, `cp`, `mv`, `rm`, a grant, a quota and a retention, and a `put` from an open pipe,
during which the other four were killed.

## Tests that had changed

| change | verdict |
|---|---|
| Two capability tests read 8 MiB instead of 24 | As strict: every assertion is unchanged, and both still require the sharing reader to serve a block. One refusal was accepted with any cause, and is now checked. |
| `repair_tb` counted the bytes that moved | Looser: a cancelled pull had counted in full. It is now charged in full at its first byte. |
| The testbed starts processes without a lock | As strict: the clock starts before the process. Earlier figures include the wait for that lock. |
| The read model's deep queues went from 150 to 80 ms | It changed the workload of an existing test, which also passed at 150 ms. That value is restored. |
| The night on real processes subtracts the drops before the shutdown | Correct: the pulls are the change of the stored chunks plus the drops in the same interval. |

## The changes from b4cf2c6 to 06a7341

No wrong result and no repeated logic was found. Two costs were noted and left:

- Among 4,000 peers, the mean interval between checks for dead blobs rose from 17 to 66 minutes (computed). The manual now says so.
- A long link whose target has no peer within 2 mean gaps, about 2% of them (computed), never settled and was searched for in every
  quiet round. [That is fixed](bugs/long-links-never-settle.md).

## Other results

- 80 generated variants of a configuration file, a credential and an S3 key file (line ends, byte order marks, indentation, other
  scripts, empty values) were each read correctly or refused with an error.
- Of 75 pairs of similar code, one repeated logic: the construction of `Begin` in the client and in the simulator. The rest are trait
  signatures, lists of constants or fields, and the set-up of tests.
- `Query::Resolve` had no sender and is removed. `Mutation::ReleaseSpace` has none either, but stays: its position numbers the later
  variants in the log.

## The changes from 8aaa6bb to 262d214

Another model read every product and test change. It found no wrong result, lost data, livelock or unbounded growth.

| suspicion | result |
|---|---|
| Last copies go by segment, so a receiver waits until its claim expires and others pull too | Not seen (simulated). With 40% of 80 peers gone in 30 s, or half in 1 s, there were at most 0.998 pulls for each missing copy on 6 seeds. That ratio is too low on such nights, because it counts copies of chunks that have no live source. |
| A pull restarts for ever as suspicions come and go | It restarts only when its class rises, and keeps the higher class. |
| The chain applies an old replacement to a holder that has returned | An attempt ignores the replacements from before its start. |
| A call is queued on a connection between the decision to close it and the close | It failed as lost, and its caller retried. Fixed in ecbfb20. |

| test or harness change | verdict |
|---|---|
| Edits in the simulator's workload | Stricter: each check of a blob now covers every chunk that the version uses, by the writer's own record. A write that fails with `NoSuchVersion` counts as refused, so reading it fails the check; nothing checks that its base was really gone. Whole-file writes fell from 40% to 31% of the operations. |
| The simulated pull ratio counts only the dataset's chunks | Correct: its denominator always did. `repair_tb` still counts every started transfer. |
| Four copies on stable peers; a mean below 4.5 instead of 4 | As strict: it requires the new minimum exactly, and that at least half of the segments leave the fifth stable peer out. |
| An isolated peer's first event ignores `Suspected` | As strict: it must still become unstable before any removal. |
| The real night counts only the first files' chunks | As strict. Drops of later files can only raise its ratio. It no longer notices a surplus of the later files. |
| The chain's test expects a fifth replacement | It follows the new bound. That left the bound untested, until 262d214. |
| The testbed divides a link among a host's jobs | Existing workloads are unchanged. `pairs` is too low for reads in the first 3 s, while one job has not started. |
| The model's report gives readers a local peer | Its figures no longer describe a host without one. The assertions of the model's tests run without. |

`heronfs-scale` had three gaps, which are closed (3c58b08, 04687a6): the simulated night never read an index, it sampled a stall only every
2 s and did not check it, and the real night spaced its departures evenly. These remain:

- Simulated readers are a fixed load, and control messages never queue. So the simulation shows neither what last copies at 85% of a link
  cost a reader, nor wrong suspicions on a full link.
- The simulated dataset has whole segments on 6 holders, and its links start with a known capacity. Real uploads spread a segment over more
  peers when they replace a holder.
- The real night has 4 readers, files of 68 KiB, no storm control, one schedule, and by default 2 quiet minutes instead of 30.
- Idle traffic is a mean over the peers, not a maximum.
