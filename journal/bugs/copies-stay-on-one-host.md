# One machine or zone kept all 6 copies

- **Found by** a model that tested suspected faults on real processes.
- **Symptom:** a writer lost its uplink for 20 s, and 256 to 320 of 384 chunks had all copies on its machine or in its zone for good.
- **Cause:** the writer takes any spare once the others have failed, and only a better tier or a partial holder started a move.
- **Fix:** a copy moves if the rank would refill it on a host with fewer copies, or outside a zone that exceeds its share. The move is urgent if that host or zone has most copies.
- **Cost:** up to 4 moved copies for such a segment. The first starts 30 s after the other peers are back.
- **Tests:** `copies_on_one_host_move_until_the_hosts_have_equal_shares`, `copies_in_one_zone_move_until_it_has_half_of_them`.
