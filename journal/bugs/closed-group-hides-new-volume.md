# The closed group of a deleted volume answered for its successor

- **Found by:** A model that tested the index.
- **How it showed:** The old voters had missed the deletion. About half of all reads of the new volume exited 3.
- **Cause:** Their leader asked the root group only every 10 minutes, and clients took its answer as final.
- **Fix:** A closed group holds that answer until the root group has confirmed that the volume is not deleted. Otherwise it is freed, and
  the client looks for other voters. A reply names no volume, so a client could not have decided this.
- **Cost:** Reasoned: one query of the root group for the requests to a closed volume.
- **Test:** `closed_group_reports_a_missing_volume_only_while_that_is_not_deleted`.
