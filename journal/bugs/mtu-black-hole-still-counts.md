# A peer behind a path MTU black hole counted as a copy for good

- **Found by** a model that checked recorded histories.
- **Symptom:** packets above 1,400 bytes from 2 of 3 holders were dropped, as by a tunnel without ICMP. They could serve no block, but `fsck` counted
  3 copies and no repair started. With the third holder off, `cat` failed.
- **Cause:** the dial-back ended with the TLS handshake. Its packets are small, as are probes and confirmations.
- **Fix:** the dial-back offers the ALPN name `echo`, on which each end sends one full TCP segment. A failure counts like one of the handshake, so after
  2 minutes and a vote. It also offers `read`, which a peer of 0.1.0 selects; that peer is checked as before.
- **Limit:** a black hole that separates a peer only from clients, or from a minority of its neighbors, is not detected, like such a firewall.
- **Cost (reasoned):** about 3 KB and one round trip for each peer every 15 s. A peer that only cannot receive large packets stops counting too.
- **Tests:** `path_that_drops_large_packets_in_either_direction_fails_the_check`.
