# Mount performance

Measured with `TESTBED_COPY_COUNT=6 testbed/benchmark-mount --system heronfs_mount|moosefs|seaweedfs`: 8 peers, 6 copies, tmpfs,
one thread, 512 MiB files, 3 alternating runs, median (range). The 32-vCPU machine was heavily overloaded (load average 77 to 102),
so the absolute rates are low and a round trip is expensive; compare the columns.

| workload | heronfs | MooseFS 3.0.117 | SeaweedFS 4.18 |
|---|---|---|---|
| sequential write, MB/s | 164 (163-243) | 145 (136-172) | 91 (68-130) |
| sequential read, MB/s | 546 (416-863) | 330 (257-466) | 539 (419-542) |
| mapped read, MB/s | 430 (396-739) | 404 (91-459) | 469 (293-524) |
| 4 KiB random reads/s | 1,665 (848-3,096) | 1,278 (1,168-1,397) | 589 (516-614) |
| 4 KiB random writes/s (2,000, then fsync) | 575 (551-801) | 3,323 (2,494-3,454) | 1,002 (904-1,123) |
| 4 KiB files created/s | 51 (49-64) | 68 (67-115) | 53 (38-54) |
| 4 KiB files read/s | 115 (95-163) | 384 (323-421) | 124 (122-168) |
| entries listed with stat/s | 11,439 (5,166-12,091) | 26,929 (20,687-34,423) | 10,374 (5,737-14,276) |
| files deleted/s | 107 (98-112) | 1,585 (1,569-2,291) | 181 (166-196) |

## Listing with stat

The first comparison (one run) showed this as the worst gap: 536 entries/s against 40,835 and 11,610. Each `stat` was a
linearizable read of the index, after one FUSE request for each path component. Two changes were made together and not measured
apart: the first `stat` of an entry is answered from the listing while its directory is open, and the kernel keeps directory
names for 1 s. The design had all kernel timeouts at 0; a directory name carries no data or attributes, so the freshness bound
is unaffected.

## Small sequential reads

`dd` of a 2 GiB file, with a fresh daemon for each run; medians of 3 alternating runs at load average 94 to 134.

| variant | 128 KiB reads: MB/s | daemon CPU s | 1 MiB reads: MB/s |
|---|---|---|---|
| before | 412 | 4.4 | 523 |
| only: extend the read-ahead in eighths | 407 | 4.3 | 577 |
| only: serve cached blocks without a stream | 490 | 4.5 | 652 |
| only: vectored reply, no concatenation | 378 | 5.1 | 505 |
| all three | 535 | 3.7 | 876 |
| all three, and 2 FUSE threads instead of 8 | 715 | 3.3 | 763 |

Runs of one variant differed by up to a factor of 1.8, so the single changes are within the noise, and only the combination is
clearly better. The guess that the two-block prefetch requests were the main cost was not confirmed. The goal of 1.5 GB/s was not
reached under this load; the best single run was 1.1 GB/s.

## Remaining gaps

- **Deletes and creates** are one Raft commit each, on at least 3 peers. A delete also needs a linearizable lookup first.
- **Random writes** upload the whole file at the commit, because a version cannot share part of a blob.
- **Small reads** take a lookup, an open, a holder lookup and a fetch, in sequence. Opening during the lookup would remove one of
  the two linearizable reads. Not tried.
