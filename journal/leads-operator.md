# Leads in the operator's tools

A model tested these on the release build of 0.3.0. Its finds are the expected failures of `tests/test_known_operator_issues.py`, each with a file in `bugs/`.

## Tried

| lead | result |
|---|---|
| Real packages of 0.2.0 and 0.3.0, in a guest with Debian 12 and systemd | Held in 1 run: installation, upgrade, the documented downgrade, `finalize`, a watchdog's restart after the program was replaced, a second disk, a start without it, enrollment, "Data on another disk", removal, `retire` and purge. cargo-deb 2.0.0 packed the prebuilt programs, so a later release's maintainer scripts are untested. |
| `storage-dirs` in the unit's sandbox | It works below `/mnt`. Below `/var/tmp` it [loses chunks](bugs/private-tmp-deletes-chunks.md), and below `/home` the peer does not start. |
| The dashboard in a partition | Held: 7 partitions of 10 peers (two sides, only the client, only the peers, one-way), with a dashboard on each of two hosts. No sampled green headline disagreed with `fsck` or a write from its host, and each was green again after the repair. |
| The quota's discards after an hour | Held: about 180 random commands in 3 hours of a guest, whose idle time QEMU skipped (`-icount shift=0,sleep=off`), with one restart. Each of 46 discarded versions was an hour old and the oldest, and a successful write discarded it. Every other version and each snapshot kept its bytes. |
| `fsck` beside the deletion of a snapshot | [A find](bugs/fsck-omits-file-of-deleted-snapshot.md), for the latest snapshot and not the oldest. |
| `fsck` of snapshots after random renames and removals, with every chunk removed | It reported as many files as with intact chunks in 12 volumes. See the next row. |
| Real directories named `.snap` | In 2 of those volumes, `snapshot list` printed a path that does not resolve: that of a snapshot at or below a real `.snap`. In one, `fsck` printed no path that leads to two of the files. In a third, `snapshot restore` exited 6 at an entry named `.snap`. Seen once, and not reduced. |
| The documented backup beside the deletion of its snapshot | Held in 12 runs: `sync --delete` was complete or exited 3, and removed no file of the copy. |
| `snapshot restore` removes before it copies | [A find](bugs/snapshot-restore-stops-at-lost-files.md). One lost file did not keep 1,000 others from returning. |
| `restore -r --delete` and a rotated log | [A find](bugs/restore-deletes-renamed-open-file.md). |
| Another cluster's export | It was imported, and then blocked the right export and `volume delete`. That is [fixed](bugs/export-of-another-cluster-is-imported.md). |
| `credential revoke` of a revoked machine's name | [A find](bugs/revoke-selects-revoked-machine.md). |
| A restore over an equal file that has lost its chunks | [A find](bugs/restore-skips-lost-equal-file.md). |
| A second discard of the index database | [A find](bugs/second-discard-overwrites-only-copy.md). |
| `sync --checksum` of a backup over a lost file that a snapshot also has | The current file returns. The snapshot's stays lost, so `fsck` exits 4 until the snapshot is deleted. Seen once. |
| `volume retention NAME 30` | It means 30 s, as documented, and discards the retained versions without a question. `protect --until` refuses a number without a unit, and this command should too. |
| Tokens of a revoked administrator | They still enroll machines. No document promises otherwise, but `credential revoke` should cancel or list them. |
| `credential token --max-ring-positions 200` | It is accepted, although the limit is 64. |
| `retire` of a peer with an absent storage directory | It exits 4 as documented, but the peer has begun to retire, and moves its other chunks away. Seen once. |
| `umount` of a storage directory's disk under the unit | It succeeds, and the peer keeps its chunks through the bind mount of `ReadWritePaths`, without a warning. Seen once. |

## Tried for release 0.4.0

| lead | result |
|---|---|
| A repeat of `snapshot delete` | [It deleted a second snapshot](bugs/repeated-deletion-takes-other-snapshot.md), which is fixed. |
| `volume encrypt` and `purge` during a suspended reclaim | [Both now say so](bugs/purge-hides-suspended-reclaim.md). |
| `fsck --only-always-on` with an index that accepts no writes; the journals in `snapshot restore` | [Earlier](bugs/snapshot-restore-leaves-later-journal.md) fixes of this release cover both. |
| `volume import` beside a former voter with a later kept copy | From reading, not fixed: that peer refuses the pages, another takes them, and the copy expires within 7 days as usual. No recovery can start from a kept copy, so a refusal would leave no way to continue. |

## Not tried

- The peer exits 0 when logind announces a shutdown, and stays off if that shutdown then fails. A cancelled `shutdown +5` does not stop it.
