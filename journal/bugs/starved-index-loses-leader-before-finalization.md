# A mass repair starves the index before finalization (open)

- **Found by:** a model that fixed [the same outage at feature level 2](mass-repair-starves-index.md).
- **Symptom:** On hosts that lack CPU time, the index can lose its leader for a minute.
- **Cause:** At feature level 1, consensus messages pass through the busy control thread.
- **Fix:** None but `upgrade finalize`. A voter may still run 0.1.0, which accepts no separate connection for them.
- **Test:** `index_exchanges_messages_without_the_control_thread_before_finalization`, expected to fail.
