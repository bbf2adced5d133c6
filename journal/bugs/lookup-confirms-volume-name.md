# A user without a grant can confirm a volume's name (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A lookup of a guessed name shows whether the volume exists.
- **Cause:** The lookup takes the hash of the name and needs no grant.
- **Fix:** None was built, because none fits the addressing. Only a volume's own group knows its grants, so a user must be able to reach that group
  before anyone can refuse it, and the peer that answers a lookup cannot tell the two kinds of user apart.
- **Considered:** Invented voters for a missing name would not behave like a group: they have no leader, and do not answer in a quorum's time. Hiding the
  voters from all users would stop every client of release 0.1.0. A secret key for each volume would move every existing group on the ring, and make
  each first access depend on the root index.
- **Test:** `lookup_does_not_tell_a_user_without_a_grant_that_a_volume_exists` is the expected failure.
