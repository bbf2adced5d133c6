# Three failures lose a file whose copies have eroded (partly fixed)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A chunk with 3 copies, one of them silently corrupt, is lost when two peers fail.
- **Cause:** 3 to 5 copies are refilled only after 72 h, and a corrupt copy counted until a read or the scrub found it, within 14 days.
- **Fix:** A holder that sees a chunk fall to 3 copies re-hashes its own 15 minutes later, at up to 16 MiB/s, if the count is still 3. A corrupt one is then repaired.
- **Cost (calculated):** after a fifth of the peers leave, 8% of the segments have 3 copies, so each remaining peer reads 5% of its chunks, after the shutdown and behind readers.
- **Remains:** a copy can become corrupt directly after any check, so three failures can always coincide, and the promise allows 3 copies. A count that is kept at 4
  moves the same loss to four failures, at the traffic that [replica-policies.md](../replica-policies.md) measures. A holder that restarts in those 15 minutes skips the check.
- **Not built: a refill as soon as a wiped peer returns.** A wipe removes the peer's identity, so it returns at another ring position, where the holders that miss its copies
  are not its neighbors. They cannot tell it from a peer that is off for a night, and an earlier refill for all would copy a fifth of the data each time.
- **Tests:** `eroded_segment_with_a_corrupt_copy_survives_two_failures`, `copies_are_verified_once_after_they_fall_to_three_and_stay_there`.
