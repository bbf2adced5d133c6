# A user without a grant can confirm a volume's name (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A lookup of a guessed name shows whether the volume exists.
- **Cause:** The lookup takes the hash of the name and needs no grant.
- **Fix:** None, and none was attempted.
- **Test:** `lookup_does_not_tell_a_user_without_a_grant_that_a_volume_exists` is the expected failure.
