# A client finds no holder in a part of a split ring that has none of its seeds (open)

- **Found by:** a model that checked histories. 9e1822f has the bug too.
- **Symptom:** The 3 holders of a file were cut off from the other 11 peers. The client reached all 14, its seeds were among the 11, and
  `cat` exited 4.
- **Cause:** A seed is a new client's only way into another part. The peers of its own part have dropped those holders, and the index stores
  no locations.
- **Fix:** None was attempted. Peers would have to return the addresses of former holders, and every lookup after a shutdown would then dial
  dead peers.
- **Test:** `lookup_finds_holders_in_a_part_of_a_split_ring_without_a_seed` is the expected failure.
