# `upgrade status` showed a lower level after an import of `/`

- **Found by:** a model that tested the fixes of this release.
- **Symptom:** After the import of an export from before `upgrade finalize`, it showed level 3 and a due finalization. The peers stayed at 4, so a downgrade that relied on it would fail.
- **Cause:** It read only the record in the root index.
- **Fix:** It takes the highest level from 3 on that the root index or a live peer knows.
- **Cost:** None.
- **Test:** `import_of_an_export_from_before_the_finalization_keeps_the_feature_level`.
