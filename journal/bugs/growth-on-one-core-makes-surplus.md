# Growth on one core makes surplus copies (open)

- **Found by:** a model that repeated recorded bugs.
- **Symptom:** 9 peers with 1,500 small files grow to 120, all on one core. After 3 minutes most files have 7 to 12 copies. No read fails.
- **Cause:** the first peers are guests of every swarm, and have under 1% of the core each for over 100 subscribers. A trace of the pulls shows
  members that know only one or two of the 6 holders and repair the segment, and members that know 5 and fill it. It had leases that never expired.
- **Failed attempts,** one run each, side by side on a core each:

  | change | files above 6 copies after 155 s | files not at 6 after 820 s |
  |---|---|---|
  | None | 1,152 | 366 |
  | A guest reports the lateness of its timers, and its lease grows from 10 s to at most 120 s | 1,335 | 177 |
  | The same, and a shortage among guests alone waits 30 s or more | 653 | 515 |

  The longer lease nearly ended the expiries, but not the surplus. Both changes postpone the repair after a real loss of guests, so neither was kept.
- **Fix:** None. A member cannot tell a guest that has not registered from one that is gone, and the surplus is the safer error.
- **Test:** `guests_that_register_late_cause_no_surplus`, expected to fail. [The moves are slow](starved-guests-move-slowly.md) too.
