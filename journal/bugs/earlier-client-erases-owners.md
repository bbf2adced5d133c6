# One grant by a client of 0.2.0 made the grants of the volume's owners exit 5

- **Found by** a model that tested the access controls.
- **Cause:** that client's list of a volume's users has no owners, and replaced the recorded one.
- **Fix:** from level 3, peers deny its grants and lists, with the upgrade step.
- **Test:** `client_of_level_2_cannot_change_a_grant_from_level_3`.
