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
