# Peers at a quota kept the repair from peers with room

- **Found by** a model that tested suspected faults on real processes.
- **Symptom:** beside 14 peers at a btrfs quota, 88 of 240 chunks had 2 copies after 3 minutes, and the peers downloaded 2 GiB for 50 MiB of missing copies.
- **Cause:** those peers announced room, and each of their claims restarted the wait of all other candidates.
- **Fix:** a peer [learns its quota](quota-stops-reads-and-starts.md) from the first failed write. The wait of a candidate only pauses during another's claim, and a claim that ends without a copy counts as a round.
- **First attempt:** every candidate kept its rounds. The failing ones then all claimed at once and won by their hash, so a peer whose own pull has failed keeps none.
- **Cost:** each member keeps the state of a segment while another repairs it.
- **Tests:** `peers_whose_pulls_fail_do_not_keep_the_turn_from_one_that_works`, `test_announced_capacity_follows_a_quota`.
