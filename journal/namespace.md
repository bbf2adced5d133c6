# The namespace state machine

## Idempotent requests in bounded space

A retried mutation must not apply twice, and the table of outcomes cannot grow forever. Three designs were
considered; only the last was built.

| design | failure |
|---|---|
| A random ID and the last N outcomes | A client that is paused past N outcomes repeats its delete, on a newer file. |
| A timestamp in the ID, and a floor at the newest discarded one | Safe, but one client with a clock in the future raises the floor and locks out all others. |
| A sequence number from a recent reply in the ID | Costs one tentative read before a client's first `mkdir` or `rm`. `put` gets it from `Begin`. |

Sequence 0 is always refused. Accepting it would work in every test and fail after the first discard.

The first interface let the leader refuse a request without a grant before logging it. That is wrong in two
ways: a retry after a revoked grant is told "denied" although it was applied, and a delayed duplicate of a
denied write succeeds after a grant. Refusals are now stored as outcomes, and only sizes are checked early.

## A clock of the group's own

With the leader's wall time as the clock, one leader with a wrong year expires every retained version, which is
the only undo. Each command now advances the group's clock by at most 2 minutes. The cost is one log entry a
minute in an idle volume that has a retained version.

## Key order and path limits

Directory keys end in `/`, so S3's order needs no second index, at the cost of a second lookup for a path that
ends in a directory. A directory rename is O(1), so it cannot visit descendants to check the path limits; each
directory keeps a high-water mark instead. The mark never falls, so a directory that once held a path near
4,096 bytes can be refused a longer name.

A recursive remove is a series of bounded steps. Detaching the subtree in one step was rejected: a lease renewal
would then need a walk to the root to learn that its file is deleted.

## Uploads and the quota

The quota was checked at commit, so `yes | heronfs put -` stored up to 1 TiB, six times, before it was refused. Holders
now enforce a length in the capability, which the index has reserved.

- `Begin` does not reserve, although it has the length. Log entries from before an upgrade would then apply differently
  on different voters. `Reserve` is a new request, and costs one log entry for a file above 64 KiB, only under a quota.
- Reserving ahead of a stream would refuse concurrent writes that fit together. A stream reserves exactly what it has
  buffered, with one request in flight.
- Releasing the unused part at commit would let a client reserve 1 GB, commit 1 byte, and keep the chunks: nothing
  reclaims part of a live blob. That part stays charged until the blob is dead.

## Files beside their names

With a million files the first page of a listing took 2.8 times as long as with a thousand. Each name referred to a record
under its version number, so 1,000 names read 1,000 leaves through a page cache of 1 MiB. Larger caches and sorted reads
had failed (index-latency-and-size.md). A shorter first page would hide the cost and leave it in every later page, and on
a cold disk it is 1,000 random reads. A current file is now stored under its name.

Measured with `measure_large_volume`, one run each, on a loaded machine, so only ratios within a run are comparable.

| | before | after |
|---|---|---|
| Median first page: 1,000 files; 1,000,000 | 8.0 ms; 22.1 ms | 9.3 ms; 9.8 ms |
| Median `stat` | 2.26 ms; 2.19 ms | 4.95 ms; 4.93 ms |
| Creation of a million files | 124 s | 148 s |
| Replacement of one voter | 10 to 11 s | 15 to 16 s |

The cost is one more small record for each file, from its version to its name, which lease renewals need.
