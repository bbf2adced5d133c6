# `volume recover --force` deleted a volume in use whose creation had been interrupted

- **Found by:** a model that tested the forced recovery, in 2 of 2 runs. It is a regression of [this fix](interrupted-creation-blocks-name.md).
- **Symptom:** Ctrl-C ended `volume create` after the group had started. The volume worked. Later its 9 voters were off, and the command exited 0
  and left it empty, also after their return.
- **Cause:** Only the creating client marks a volume as founded. The command took an unmarked volume without reachable voters for one that never started.
- **Fix:** A forced recovery deletes nothing, and fails as for any other volume.
- **What failed:** Leaving that deletion to `volume delete`, which [lost writes too](abandoned-group-accepts-writes.md).
- **Test:** `forced_recovery_keeps_a_volume_whose_creation_was_interrupted`.
