# An interrupted creation blocked its name for good

- **Found by:** A model that followed leads from reading the code.
- **How it showed:** After its founders were retired, `volume create`, `delete` and `recover --force` all failed.
- **Cause:** Each first needed the recorded founders.
- **Fix:** `volume recover --force` records the deletion of a volume that was never marked as founded and that no peer stores, and creates
  it again. This needs force, because the group may have started and be unreachable.
- **Cost:** The version numbers skip a billion.
- **Test:** `forced_recovery_restarts_a_creation_whose_founders_are_gone`.
