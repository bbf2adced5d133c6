# Eviction freed too few bytes among small files, or behind a used-up reserve

- **Found by** a model that checked recorded histories.
- **Symptom:** among files of 1 KiB, full peers evicted 4 KiB every 3 s to repair a chunk of 4 MiB, which stayed at 2 copies.
- **Cause:** a round dropped one chunk for each blocked one. That is also too few when other data has taken part of the reserve, since the peer then
  reports no free space until all of that is freed.
- **Fix:** the number doubles after each round that freed bytes without unblocking a repair, up to 1,024 chunks, and halves when there is space.
  The drops wait in the ordinary queue, so at most 64 chunks are marked.
- **Rejected:** the chunks' lengths, which replica control would have to keep in memory, and which do not give the deficit of the reserve.
  The mean length is wrong once the large chunks are down to 3 copies.
- **Cost (reasoned):** up to twice as many chunks as necessary lose a copy, never below 3. If all are tiny, a peer frees at most 4 MiB in a round.
- **Tests:** `small_chunks_are_evicted_until_a_whole_chunk_fits`, `eviction_frees_what_other_data_has_taken_from_the_reserve_and_little_more`.
