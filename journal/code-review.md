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
- A long link whose target has no peer within 2 mean gaps, about 2% of them (computed), never settles and is searched for in every
  quiet round.

## Other results

- 80 generated variants of a configuration file, a credential and an S3 key file (line ends, byte order marks, indentation, other
  scripts, empty values) were each read correctly or refused with an error.
- Of 75 pairs of similar code, one repeated logic: the construction of `Begin` in the client and in the simulator. The rest are trait
  signatures, lists of constants or fields, and the set-up of tests.
- `Query::Resolve` had no sender and is removed. `Mutation::ReleaseSpace` has none either, but stays: its position numbers the later
  variants in the log.
