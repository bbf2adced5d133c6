# Reads timed out while blocks kept arriving

- **Found by** two models, which tested overload and the clients.
- **Symptom:** 3 to 5% of 96 jobs on 3 holders of 3 MB/s exited 4, and so did `get -r` of 128 small files over 5 Mbit/s.
- **Cause:** only delivery in order restarted a stream's timeout. Deadlines count arrivals, so the first block could stay without a request, and a stream could wait behind the client's others. Below about 500 kbit/s, sources were also disconnected as silent in mid-block.
- **Fix:** the scheduler reports progress when a verified block arrives that the awaited one had to wait for, also through the host's cache. After 1 s the awaited block precedes all others. A slow connection reads payloads in parts of 16 KiB, each of which shows that its source is live.
- **Rejected:** counting any block lets the read of a lost chunk hang beside healthy streams. Counting the stream's own blocks alone does not help `get -r`, and delays that failure by the whole read-ahead.
- **Cost:** up to three more wake-ups for the first block of each connection (reasoned). The limit of 80% of the timeout for a cache's next block is gone.
- **Tests:** `jobs_that_queue_for_a_slow_link_do_not_time_out`, `source_that_sends_parts_of_a_block_is_not_disconnected`, and for the opposite error `read_of_a_lost_or_corrupt_chunk_fails_in_time_beside_healthy_jobs`. On real peers all 96 jobs succeed, and `get -r` fetches 37 MiB for 32 MiB of files.
