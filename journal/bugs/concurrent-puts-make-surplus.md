# Concurrent puts made surplus copies (partly fixed)

- **Found by** a model that tested the data side of the core.
- **Symptom:** during concurrent puts, 137 to 149 of 320 chunks had more than 6 copies, and up to 10.
- **Cause:** the writer gives up on a holder that is contended, slow or silent, and a spare or a fill makes its copy. The blocks that are already in the
  socket precede the cancellation, so that holder stores the chunk too. One run had 39 replacements, 16 stalled connections and 12 slow links.
- **Fix:**
  - A contended holder that was sent the whole chunk is replaced only if it does not receive it within 1 s. Later chunks still go to the spare.
  - A holder whose upload was contended or took over 500 ms waits 100 ms for a cancellation before it stores the chunk.
- **Result:** with the first change, 48 to 74 of 320 chunks peaked above 6 copies. On busier cores, in alternating runs, that was 172, 125 and 126, and
  145, 70 and 100 with both changes. All return to 6 within seconds.
- **Remains:** a cancellation can be behind the blocks of other chunks, and a holder that was paused does not know that it is late. To exclude every
  surplus, a holder would have to wait for the writer's consent before each commit. That was not built: it adds a round trip through the chain to every write.
- **Cost (reasoned):** up to 1 s for a chunk whose contended holder stalls, and 100 ms of latency for a chunk on a slow or contended link.
- **Tests:** `contended_holder_that_was_sent_the_whole_chunk_is_not_replaced_for_it`, `contended_holder_that_receives_the_chunk_after_its_replacement_does_not_store_it`.
  Expected to fail: `replaced_holder_stores_no_chunk_whose_cancellation_is_behind_other_blocks`.
