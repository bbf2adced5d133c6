# Concurrent removals used up the reserve of the index

- **Found by:** A model that tested the index.
- **How it showed:** On full disks, 20 concurrent `rm -r` emptied `index.reserve`. `volume retention` then exited 5, and reads of other volumes failed after one more failure.
- **Cause:** The leader admitted up to 1,024 commands by the space that the voters had last reported, and each could add over 1 MiB.
- **Fix:** It counts the entries that its unanswered writes can change: at most about 4,096, and 1,024 while the disks have space only for removals. From level 4
  one command also writes at most about 768 KiB.
- **Cost:** At most 4 recursive removals of a volume share a round of the log. The limit is that of one volume, so removals in many volumes at once can still exceed the margin.
- **Test:** `recursive_removals_enter_the_log_only_as_fast_as_the_voters_report_their_space`.
