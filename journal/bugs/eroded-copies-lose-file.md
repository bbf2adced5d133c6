# Three failures lose a file whose copies have eroded (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A chunk with 3 copies, one of them silently corrupt, is lost when two peers fail.
- **Cause:** 3 to 5 copies are refilled only after 72 h, and a corrupt copy counts until a read or the scrub finds it.
- **Fix:** None. Corruption is silent until the bytes are read, so a shorter scrub period only narrows the window. An earlier refill cannot
  tell a wiped peer from one that is off for a night or a weekend, and would copy a fifth of all data each time.
- **Why no rule within 3 to 6 copies suffices:** a copy can become corrupt directly after any check, so three failures can always coincide, and the promise
  allows 3 copies. A count that is kept at 4 moves the same loss to four failures, at the traffic that [replica-policies.md](../replica-policies.md) measures.
- **Not built:** a re-hash of each segment that falls to 3 copies would narrow the window from 14 days to the time since then. After a fifth of the peers
  leave, 8% of the segments have 3 copies, so each remaining peer would read 5% of its chunks during the shutdown (calculated), beside readers and repair.
- **Test:** `eroded_segment_with_a_corrupt_copy_survives_two_failures`, expected to fail.
