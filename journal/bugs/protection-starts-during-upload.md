# A file became protected during the upload of its own `close`

- **Found by** a model that tested the mount.
- **Symptom:** `close` got `EPERM` on a slow link.
- **Cause:** a draft was reported only if it had changed.
- **Fix:** it is also reported while its commit runs.
- **Cost:** one request every 4 s.
- **Test:** `test_file_is_not_protected_during_stores_or_during_its_upload`.
