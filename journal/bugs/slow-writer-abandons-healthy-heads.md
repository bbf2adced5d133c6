# A writer on a slow uplink abandoned healthy holders in turn

- **Found by** a model that reviewed the upload chain, before the release.
- **Symptom:** at 64 kbit/s a write of 200 kB failed with "no peer answered" in 4 of 4 runs; 0.3.0 stored it in 78 s. At 256 kbit/s, 4 files of 300 kB took from 41 to over 130 s instead of 41 s.
- **Cause:** a head is bypassed once no block has arrived for 3 s. Its socket kept sending the chunk, which slowed the next head, so that was bypassed too.
- **Fix:** the connection is reset if a holder is bypassed 2 s or more into its only stream, before it has the chunk. The two writes now take 64 s and 41 to 45 s, in 4 runs each.
- **Second cause:** at 128 kbit/s, 300 kB still took 92 s, against 43 s in 0.3.0. The chunk's `Begin` shared a TLS record of 16 KiB with its first block, so the head could send no heartbeat for a second.
  It was bypassed as silent, and its socket sent the whole chunk beside the next heads. 0.3.0 had that fault too.
- **Second fix:** the first `Begin` of a hop has its own write. That alone made the write at 64 kbit/s fail, because no head completed a block in its time. So a holder also reports the parts of a writer's block that has taken 3.5 s.
  No write beside two lossy peers failed. The slowest of about 105 took 28, 53 and 55 s in three runs, against 28 s in two runs before; that was not traced.
- **Result,** in 2 runs each: 27 and 28 s at 128 kbit/s; 37 s at 64 kbit/s, against 77 s in 0.3.0; and 41 and 45 s at 256 kbit/s, against 41 s.
- **Cost:** the next chunk for a reset holder needs a new connection. Below about 200 kbit/s the first two heads are still bypassed, as lossy ones would be, which takes 6 s and leaves that chunk's last two copies to replica control.
- **Tests:** `connection_to_a_head_that_receives_no_block_is_reset`, `only_the_first_stream_of_a_hop_begins_in_a_write_without_blocks`, `part_of_a_block_that_takes_seconds_counts_as_progress`.
- **Independent test,** 300 kB at 128 kbit/s by 4 writers of each version: 27 to 28 s, against 37 to 43 s for a client of 0.3.0, and 34 s with holders of 0.3.0.
  With a chunk size of 64 KiB it took 57 to 62 s, against 35 to 37 s and once over 80 s for that client, and 102 s in one run with mixed holders. That was not traced.
