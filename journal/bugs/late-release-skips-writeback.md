# A lock that outlasted its last `close` was released without the later stores (partly fixed)

- **Found by** a model that tested [the fix for mappings beside locks](unlock-commits-earlier-stores.md), which caused it. 9e1822f commits no other file at all.
- **Symptom:** a holder closed its descriptor while a copy was in a Unix socket, or an unused mapping kept it. It stored into another mapping and dropped that copy. The next holder read the old bytes.
- **Cause:** the release took any earlier `close` for its cause, and skipped the writeback.
- **Fix:** it does so only within 100 ms of that `close`.
- **Not fixed:** within that time the two cases send the same requests. Without the skip, each HDF5 `close` commits the job's mappings until the quota ends it, which is far likelier.
- **Cost (reasoned):** a release that a busy host delays commits the stores that precede it.
- **Test:** `test_late_release_commits_the_stores_since_the_close` failed before. `test_early_release_commits_the_stores_since_the_close` is the expected failure.
