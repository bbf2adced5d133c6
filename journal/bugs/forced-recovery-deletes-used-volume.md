# `volume recover --force` deleted a volume in use whose creation had been interrupted

- **Found by:** a model that tested the forced recovery, in 2 of 2 runs. It is a regression of [this fix](interrupted-creation-blocks-name.md).
- **Symptom:** Ctrl-C ended `volume create` after the group had started. The volume worked. Later its 9 voters were off, and the command exited 0
  and left it empty, also after their return.
- **Cause:** Only the creating client marks a volume as founded. The command took an unmarked volume without reachable voters for one that never started.
- **Fix:** A forced recovery deletes nothing, and fails as for any other volume. `volume delete` frees such a name instead.
- **Open:** That deletion cannot check that the volume is empty, because founders that were retired look like ones that are off. It is refused while a
  voter is registered. A group that marks itself as founded would end this, but peers may not write that record. No test shows it, because it needs a
  volume and a root index on different peers.
- **Cost:** The name of such a creation needs `volume delete` before it can be used again.
- **Test:** `forced_recovery_keeps_a_volume_whose_creation_was_interrupted`, `deletion_frees_the_name_of_a_creation_whose_founders_are_gone`.
