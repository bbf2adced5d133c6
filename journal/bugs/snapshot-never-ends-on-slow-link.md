# A voter on a slow link never received its snapshots

- **Found by:** a model that tested the core.
- **Symptom:** A reinstalled peer on 10 Mbit/s received 276 MiB in 241 s for 30 MiB of indexes, and 0 of 10 volumes accepted
  writes.
- **Cause:** Each group sent 1 MiB again every second, although TCP still had it. Heartbeats waited in the same stream, so the
  learner was dropped and the transfer restarted.
- **Fix:** Pages have their own stream. The window starts at 16 KiB and follows the delay of acknowledgements, the retransmission
  interval backs off, and the timeout is 60 s.
- **Cost:** An abandoned import stays on disk for 60 s instead of 10. A fast transfer needs about three more round trips to reach
  its window; not timed.
- **Test:** `snapshot_over_a_slow_link_completes_and_repeats_few_pages` sent 7.4 MB for a snapshot of 1.1 MB before.
