# SQLite in WAL mode called its database malformed after an outage of 12 s

- **Found by:** a model that tested [the fix for reads into mappings](read-into-mapping-is-lost.md), of which this is a regression.
- **Symptom:** A read into ordinary memory waited, got its bytes, and then failed with `EIO`.
- **Cause:** The mount failed each read of a process whose mapping had outlasted a lease. SQLite maps its `-shm` file.
- **Fix:** The daemon finds the destination of the read. The check remains only for callers that it cannot trace, with `ESTALE`.
- **Cost:** That of finding the destination.
- **Test:** `test_end_of_a_lease_loses_no_read_and_fails_only_those_of_invisible_processes`.
