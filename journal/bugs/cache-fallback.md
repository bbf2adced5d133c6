# Paused streams kept unbounded read-ahead after a fallback from the host's cache

- **Found by:** a model that stressed the read path.
- **Symptom:** After the host's peer was killed, each paused download kept about 30 MiB: 558 MiB with 16.
- **Cause:** The direct transfer moved every batch into an unbounded channel, where the scheduler neither counts nor discards it.
- **Fix:** The transfer takes batches only up to the consumer's window. The same run on real peers needed 225 MiB.
- **Cost:** None known.
- **Test:** `paused_stream_takes_only_its_window_after_a_fallback`.
