# A volume whose index was gone for good could be neither deleted nor created again

- **Found by** a model that read the operator's tools.
- **Symptom:** `volume delete` and `volume recover --force` were unavailable, and `volume create` found that the volume exists. A backup could not
  be restored under its name, and its chunks were never reclaimed.
- **Cause:** only the volume's own group could permit its deletion.
- **Fix:** `volume delete --lost-index` records the deletion in the root group, if no peer is registered as a voter during the timeout.
- **Rejected:** doing so without an option, or in `volume recover --force`. No peer can tell lost voters from voters that are all off.
- **Test:** `volume_whose_index_is_lost_can_be_deleted_and_created_again`.
