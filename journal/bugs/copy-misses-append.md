# `copy_file_range` missed another client's append without a limit

- **Found by** a model that tested the clients.
- **Symptom:** 12 s after the append, a copy from a descriptor that was already open ended at the old length. `sendfile` and `splice` had the same
  documented limit.
- **Cause:** the kernel shortens the call to its own length, and sends no request.
- **Fix:** every 4 s one query checks the versions of all files that are open for reading, and the mount follows their appends. A write over bytes
  that only this poll has followed gets `ESTALE`.
- **Cost:** idle descriptors cost one query every 4 s for each volume and page of versions.
- **Tests:** `test_copy_file_range_sees_an_append_without_another_call`.
