# An interrupted creation blocked its name for good

- **Found by:** A model that followed leads from reading the code.
- **How it showed:** After its founders were retired, `volume create`, `delete` and `recover --force` all failed.
- **Cause:** Each first needed the recorded founders.
- **Fix:** `volume delete` records the deletion of a volume that was never marked as founded and of which no voter is registered.
  The group may have started and be unreachable, so [a forced recovery must not do that](forced-recovery-deletes-used-volume.md).
- **Cost:** The version numbers skip a billion.
- **Test:** `deletion_frees_the_name_of_a_creation_whose_founders_are_gone`.
