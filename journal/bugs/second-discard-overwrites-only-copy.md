# A second discard of the index database overwrites the only copy of a volume

- **Found by:** a model that tested the operator's tools.
- **Symptom:** all 3 voters crashed and lost `index.wal`, and set their databases aside. The root index was imported. After a second crash without the log, `salvage`
  exited 0 but no longer restored the volume. Without that second fault it did.
- **Cause:** `FileStorage::discard` (`backend/file.rs`) keeps the earlier `index.corrupt` only if the later database has no group at all. One group suffices to replace it.
- **Fix:** See [its record](second-discard-overwrites-only-index.md).
- **Test:** `test_second_discard_keeps_the_only_copy_of_another_index` failed before.
