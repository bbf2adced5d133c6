# After an import, a volume had room for only 1,760 snapshots

- **Found by:** a model that tested the fixes of this release. Release 0.3.0 does not have it.
- **Symptom:** `snapshot create` failed with "no numbers are left" from about the 1,760th snapshot of an imported volume. The limit is 4,096.
- **Cause:** after a forced recovery the numbers continued at the microseconds since 1970. Each snapshot takes a range as long as the last number, out of 2^62.
- **Fix:** they continue at the microseconds since 2024. That precedes each volume by enough for 5 random skips of the greatest length.
- **Cost:** a recovered volume counts as created in 2024, so the ranges of 4,096 snapshots fill half of their space in 2041.
- **Test:** `volume_has_numbers_for_all_of_its_snapshots_after_a_forced_recovery`.
