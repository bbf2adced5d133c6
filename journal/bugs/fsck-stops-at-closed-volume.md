# `fsck` stopped at a half-deleted volume

- **Found by:** a model that tested the operator's tools.
- **Symptom:** After an interrupted `volume delete` it exited 3 and checked no later volume.
- **Cause:** A volume that was not found ended the command.
- **Fix:** A closed volume is empty, so it is named and skipped.
- **Cost:** None.
- **Test:** `fsck_continues_after_a_volume_whose_deletion_was_interrupted`.
