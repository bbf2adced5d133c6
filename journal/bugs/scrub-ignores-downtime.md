# The scrub period counted only running time

- **Found by** a model that tested the data side of the core.
- **Symptom:** a peer that was off for half a period still had 4 of 10 corrupt copies after 1.2 periods. A laptop would need 59 days for a pass of 14.
- **Cause:** the scrub slept `period / chunk_count` before each chunk, and stored only its cursor. The sleep also grew as corrupt chunks were removed.
- **Fix:** `scrub.state` has the cursor and the wall-clock time at which it was due. The scrub catches up by at most one pass, at 16 MB/s. It is a new file because `peer.state` cannot gain a field; the earlier release ignores it.
- **Cost:** after a night a peer reads that night's share at once: 5 minutes for 100 GB and 16 hours, at idle disk priority (reasoned). One small write a minute.
- **Tests:** `background_scrub_progresses_although_each_run_is_shorter_than_its_interval`, `scrub_catches_up_by_at_most_one_pass_and_follows_a_clock_that_was_set_back`.
