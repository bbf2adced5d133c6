# A write was lost just after the partition of a forced recovery had ended (documented)

- **Found by:** a model that ran random forced recoveries on 12 peers, in one run.
- **Symptom:** A recovery was forced from 2 voters that were cut off from the other 10 peers. After the links had returned, an acknowledged file was missing.
- **Cause:** A replay of the run's random numbers shows that the file was the one written directly after the links were restored, not the one from before the cut.
  The other side still had a leader and 9 voters, so the script's wait for a healthy index could end at once. That leader yielded 0.35 s after
  the forced generation was founded, and its followers discarded their entries. The forced generation kept its leader and its log from its founding on, so it had not acknowledged the write.
- **Not fixed:** This is the loss that [the guarantees](../../docs/guarantees.md#durability) state for a recovery that is forced in a partition. A leader with
  a quorum cannot know of a generation from which it has received no message.
- **Test:** `write_beyond_the_partition_of_a_forced_recovery_is_kept` is the expected failure.
