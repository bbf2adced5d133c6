# A writer on a slow uplink abandoned healthy holders in turn (partly fixed)

- **Found by** a model that reviewed the upload chain, before the release.
- **Symptom:** at 64 kbit/s a write of 200 kB failed with "no peer answered" in 4 of 4 runs; 0.3.0 stored it in 78 s. At 256 kbit/s, 4 files of 300 kB took from 41 to over 130 s instead of 41 s.
- **Cause:** a head is bypassed once no block has arrived for 3 s. Its socket kept sending the chunk, which slowed the next head, so that was bypassed too.
- **Fix:** the connection is reset if a holder is bypassed 2 s or more into its only stream, before it has the chunk. The two writes now take 64 s and 41 to 45 s, in 4 runs each.
- **Open:** the first heads are still bypassed, and the socket of a hop that was silent for 700 ms still drains. At 128 kbit/s, 300 kB take 92 s instead of 43 s, because the chain can then have too few holders left.
- **Cost:** the next chunk for such a holder needs a new connection.
- **Tests:** `connection_to_a_head_that_receives_no_block_is_reset`.
