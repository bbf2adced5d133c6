# Three failures lose a file whose copies have eroded (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A chunk with 3 copies, one of them silently corrupt, is lost when two peers fail.
- **Cause:** 3 to 5 copies are refilled only after 72 h, and a corrupt copy counts until a read or the scrub finds it.
- **Fix:** None. Corruption is silent until the bytes are read, so a shorter scrub period only narrows the window. An earlier refill cannot
  tell a wiped peer from one that is off for a night or a weekend, and would copy a fifth of all data each time.
- **Test:** `eroded_segment_with_a_corrupt_copy_survives_two_failures`, expected to fail.
