# A wiped peer recorded a wrong first address

- **Found by:** Two models, which tested the index and the operator's tools.
- **How it showed:** A cluster of 5 never recovered from a power cut with one wiped peer at its old address.
- **Cause:** The peer recorded the loopback address if it started before its host had one, and kept the address of a disk image.
- **Fix:** It records the address at its first neighbor, and discards the record before it creates an identity.
- **Cost:** None.
- **Test:** `peer_from_an_image_without_an_identity_counts_in_a_recovery`,
  `first_address_is_not_the_loopback_address_of_a_host_without_one`,
  `history_has_the_address_at_the_first_neighbor_and_ends_in_a_large_cluster`.
