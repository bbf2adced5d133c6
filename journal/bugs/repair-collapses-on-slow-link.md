# Repair collapsed behind a slow link

- **Found by** a model that tested the data side of the core.
- **Symptom:** the last copy of 128 MiB was behind 10 Mbit/s. After 926 s its holder had sent 1,089 MiB, and no chunk had a second copy.
- **Cause:** the rate limit binds only at 20 Mbit/s or more, so TCP divided the link among all pulls. None stored a chunk in 20 s, their claims expired, and every member of the swarm claimed the same chunks. A block that took 3 s, or a better claim, discarded the blocks so far.
- **Fix:**
  - A receiver measures each payload's time on the wire, and uses one connection to a slow source.
  - A pull that waits at its source, or is slow at a shared one that is its only source, renews its peer's claims. Old peers skip that message.
  - A delayed pull restarts when its chunk gains a holder, so the third copy comes from the second.
  - Blocks outlive their pull. Timeouts count from the last 16 KiB, and an attempt that gained blocks is repeated.
- **Rejected, by reasoning:** a limit on concurrent pulls at the source lets a few slow or dead receivers block a fast one. Renewing claims for any received block lets a slow receiver keep segments that others would copy in seconds.
- **Regression, fixed:** the first version renewed at any shared source, so a peer behind a slow downlink kept its segments while jobs read from the holders. Test: `pull_that_is_slow_at_every_source_renews_no_claim`.
- **Remains:** if several holders are all behind slow links, claims expire as before; blocks are still kept. Also, the two claimants of a last copy can fetch the same chunk at once; the model sends the data up to 1.8 times. Two slow receivers at the fast holder of a last copy each see a shared source, and keep their claims.
- **Result:** 3 copies of every chunk after 152 s and 166 MiB, where the bytes need 112 s.
- **Cost:** memory for up to 16 partial chunks for 2 minutes, and one message to each neighbor every 5 s from a delayed peer.
- **Tests:** `repair_over_a_slow_link_has_two_claimants_and_sends_the_data_less_than_twice`, `pull_starts_again_when_its_only_source_is_replaced`, `slow_source_gets_one_pull_at_a_time_which_keeps_its_blocks_and_its_claim`.
