# `get` needed 10 MiB for each file of the call

- **Found by** a model that tested the Python package as a researcher.
- **Symptom:** 300 files of 32 MiB needed over 3,000 MiB.
- **Cause:** a download, and a copy between volumes, took no permit.
- **Fix:** each holds a permit, and its size up to 16 MiB of a budget of 256 MiB. The same call peaked at 92 MiB.
- **Cost:** at most 16 large files are downloaded at once.
- **Tests:** `test_only_some_large_downloads_run_at_once`, `test_failed_downloads_release_their_permits`.
