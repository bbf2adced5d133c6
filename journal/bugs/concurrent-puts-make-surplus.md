# Concurrent puts made surplus copies (partly fixed)

- **Found by** a model that tested the data side of the core.
- **Symptom:** during concurrent puts, 137 to 149 of 320 chunks had more than 6 copies, and up to 10.
- **Cause:** a contended holder was replaced by a spare for the chunks in flight. A holder that had been sent the whole chunk stored it despite the cancellation.
- **Fix:** such a holder is replaced only if it does not receive the chunk within 1 s. Later chunks still go to the spare.
- **Result:** 48, 59 and 74 of 320 chunks peak at 7 or 8 copies, and return to 6 within about 3 s.
- **Remains:** a holder that needs more than 1 s still stores a surplus copy. The rest is not traced. Leads: `Busy` refusals, attempts that end at 5 copies and are sent again, and bypasses of slow links.
- **Cost:** up to 1 s for a chunk whose contended holder stalls.
- **Tests:** `contended_holder_that_was_sent_the_whole_chunk_is_not_replaced_for_it`. Expected to fail: `contended_holder_that_receives_the_chunk_after_its_replacement_does_not_store_it`.
