# The scheduler spun with 64 KiB chunks

- **Found by** a model that stressed the read path.
- **Symptom:** 8 readers of one file used a core each and delivered nothing for up to 116 s, past `--timeout`.
- **Cause:** each `Buffer` message, also those for other readers' chunks, ran a choice of a holder for each of up to 1,024 unassigned chunks, under the scheduler's lock.
- **Fix:** a batch of messages has one assignment, and a skipped chunk takes the rest of its 64 blocks with it, so a pass makes at most 16 futile choices.
- **Cost:** with chunks below 4 MiB, a chunk can be assigned later than before. The default size is not affected.
- **Test:** `buffer_messages_of_small_chunks_cost_few_choices_of_a_holder`. On real peers 6 rounds of 8 readers took 28 s in all.
