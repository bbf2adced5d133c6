# A file became protected while a job stored into its mapping

- **Found by** a model that tested the mount.
- **Symptom:** `msync` got `EPERM`.
- **Cause:** stores reached the draft only every 15 s.
- **Fix:** in a volume with protections, mappings are written back before each report.
- **Cost:** a writeback every 4 s there.
- **Test:** `test_file_is_not_protected_during_stores_or_during_its_upload`.
