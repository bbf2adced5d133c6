# `retire` allowed the wipe of a superseded index

- **Found by:** a model that tested [the fix for forced recoveries](forced-recovery-loses-writes.md).
- **Symptom:** Three returned voters kept the only keys of a write that an import had lost. For each, `retire` exited 0 with "holds nothing; stop it and wipe its data directory".
- **Cause:** The progress of a retirement counts chunks and groups, and a superseded state is neither.
- **Fix:** After everything has moved, `retire` reads the peer's status. It exits 4 while that lists a superseded state, and names the commands that save and discard it.
- **Test:** `retirement_is_incomplete_while_the_peer_keeps_a_superseded_index` failed before.
