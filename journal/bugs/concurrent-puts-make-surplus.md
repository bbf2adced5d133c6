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
- **Remains:** a cancellation can be behind the blocks of other chunks, and a holder that was paused does not know that it is late. A trace of one run
  with the round trip below showed two more likely sources: 175 repeated attempts, which can go to spares although only a report was lost, and 48 pulls.
- **Failed attempts,** with 10 puts and 10 busy loops on two cores. Without them, 88 of 320 chunks peaked above 6 copies; on four cores 13, 40, 36 and 49 did.

  | change | chunks above 6 | chunks below 6 when the last put ended |
  |---|---|---|
  | A holder stores a chunk only after a round trip to its sender. The expected failure was written for this. | 92, 158, 67 | 16 and 18; 6 without it |
  | The same, and members wait 30 s instead of 5 s beside an upload | 50 | 12 |
  | The round trip, and no repeated attempt after an unknown outcome | 9 | 169 |
  | All three | 38, 27 | 127, 145 |

  The writer cannot tell a lost report from a lost copy. It either sends another copy or acknowledges fewer, and a surplus of seconds is the safer error.
- **Cost (reasoned):** up to 1 s for a chunk whose contended holder stalls, and 100 ms of latency for a chunk on a slow or contended link.
- **Tests:** `contended_holder_that_was_sent_the_whole_chunk_is_not_replaced_for_it`, `contended_holder_that_receives_the_chunk_after_its_replacement_does_not_store_it`.
  Expected to fail: `replaced_holder_stores_no_chunk_whose_cancellation_is_behind_other_blocks`.
