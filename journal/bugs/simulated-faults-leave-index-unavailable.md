# Overlapping faults leave an index unavailable in the simulator (open)

- **Found by:** a model that ran `heronfs-sim`.
- **Symptom:** Of about 2,100 seeds at a4c5275, 9 ended with an index that was unavailable or refused writes: 380, 520, 857, 1024,
  1307, 1524, 1881, 1912 and 2077.
- **Cause:** Not analyzed.
- **Fix:** None, and none was attempted.
- **Test:** None; an expected-failure test is still missing.
