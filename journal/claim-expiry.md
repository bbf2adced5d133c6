# When a claim stops counting as a copy

## Problem

A claim keeps the other members from pulling the same chunk. It counted for as long as its peer stored any chunk every 20 s, so one
peer with a hung disk, a rate limit or a quota kept other peers' chunks at 2 copies for over 15 minutes. A shorter life costs
duplicate pulls in the nightly shutdown, where healthy peers have hundreds of claims queued behind storm control.

## Options

| option | outcome |
|---|---|
| Only a chunk of the same segment renews a claim, within 20 s. | Rejected by reasoning. Each queued segment of a healthy peer would expire and draw further claimants. It also does not end the slow case: 64 chunks of one segment at 20 s each take 21 minutes, with steady progress. |
| Rank by an announced rate. | Rejected. It needs a field that 0.3.0 lacks, and a peer learns its rate only by pulling. |
| Any completed pull renews all pulls, for at most 3 minutes without a chunk of that segment. | Chosen. It also bounds the claims of a peer of 0.3.0. Fills and moves keep only the first rule, because they queue for long at 1% of a link. |
| The claimant gives up what it cannot pull in two minutes. | Chosen, beside the previous row. One minute would cut into the 64 chunks that a busy peer claims: the floor of 4% of 1 Gbit/s is 75 chunks a minute. |

The budget is not applied while a source delays the pulls, because another claimant would share that source.

## What failed

The first budget also counted last copies. A lying peer can invent those and stall their pulls, which gave its neighbors a rate of 0 and filled their budgets with
chunks that do not exist. `chunks_that_do_not_exist_do_not_stop_the_repair_of_their_segment` caught that, and last copies are now exempt.

## Results (simulated)

- `heronfs-sim --bad-holders`, seeds 0 to 799: in 799 every chunk had 3 to 6 copies again, after a median of 26 s and at most 580 s. Seed 242 failed before that phase, with an index
  whose recovery waited for two voters with damaged disks; that was not traced. The runs have no volume without an index, which only the tests of replica control cover.
- `campus --peers 400 --files 2400 --readers 30 outage weekend --volumes 20 --with-return`, seeds 1 to 3: the old and the new rules repair the same bytes, 1.2 GB in the first and none in the others.
  That is too little to show a cost. A night of 4,000 peers had not ended after 20 minutes of CPU time in a debug build, so **the cost at that size is not measured.**
