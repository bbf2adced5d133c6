# A volume whose index is gone can be neither deleted nor created again (open)

- **Found by:** a model that read the operator's tools.
- **Symptom:** `volume delete` and `volume recover --force` are unavailable, and `volume create` finds that the volume exists. Its
  chunks are never reclaimed.
- **Cause:** Only the volume's own group can permit its deletion.
- **Fix:** None. No peer can tell lost voters from voters that are all off.
- **Attempts:** Commit 72ec925 added `volume delete --lost-index`, which worked on 34 peers. It was removed: it is a new feature,
  and it destroys a volume whose voters are merely off for the night. A model
  also showed that such a volume returned with its voters, and acknowledged writes that were destroyed 10 minutes later.
- **Test:** `volume_whose_index_is_lost_can_be_deleted` is the expected failure.
