# Node identities, undelete and restricted capabilities

## Identities without a migration

A job whose directory another client had renamed overwrote and deleted the files of the new directory, because requests named
paths. The log, stored outcomes and entries of release 0.1.0 are untagged, so no field could be added to them.

| option | result |
|---|---|
| A second set of queries and mutations that take a node | Doubles about 12 requests and their client methods. Not built. |
| A mutation that wraps another one with base nodes | Recursive, so its decoding needs a depth limit. Not built. |
| An anchor inside `VolumePath`, encoded as a prefix that no valid path has | Chosen. No request or client method changed. |

`Entry::is_implicit` was one byte, so it became an enum whose third variant carries the node. No entry is rewritten.

A first plan applied old log entries with the new rules. Two voters that stop at different applied indexes would then give one
file different node IDs, so old entries keep their own variant and their old effect.

The index cannot see that a small file was only appended to, because the whole file is uploaded again. The writer therefore
declares it. An append inside the state machine would need no retries, but would add a blob for each line of a log.

## Stalls in commits that share chunks

A lookup just after a write names only the holders that have gossiped. The check waited 500 ms before it looked again, and
500 ms more before it asked the new holders. It now looks up the holders and the placement at once, and asks each when it is found.

Measured on a loaded machine: 30 peers, 200 CopyObject calls, each just after its PutObject, three alternating runs. The old
binary is a release build and the new one is not, so the medians do not compare.

| | copies above 0.4 s | p99 | median |
|---|---|---|---|
| before | 7, 7, 6 | 1.02 s | 13 to 16 ms |
| after | 0, 0, 0 | 23 to 40 ms | 18 to 19 ms |

## The last sequence of removals

The process ID does not identify a sequence: `find -exec rm` is many processes, and one script can close a database and later
remove its directory. The rule uses pauses and commits instead. It can cut a sequence short, for example if a job commits a file
that `rm -r` is about to reach. That is the safer error: the command prints the `--at` for the rest, whereas a restored journal
corrupts a database.

## Overwritten bytes

| option | result |
|---|---|
| Holders mask the overwritten bytes of a block | The block no longer matches its hash. |
| A capability has the slices of the opened version | A client keeps one capability for each blob, so two open versions would refuse each other's reads. |
| A capability has the blocks of all live versions, and edits upload whole blocks | Chosen. A 96-byte edit uploads 64 KiB. |

The first end-to-end test failed: a voter signed an empty capability for the relaying peer, which then signed one without
restrictions. Peers now receive the draft.

The 7-day expiry existed so that grant removals could be forgotten, and a voter whose clock was 8 days behind issued only expired
capabilities. Old removals are now merged into one record for each volume, which bounds the list without an expiry.
