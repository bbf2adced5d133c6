# A peer stayed full after a small quota was lifted

- **Found by** a model that reviewed the holders, before the release.
- **Symptom:** a peer met a file system quota with 3 MiB of chunks. After their deletion and the end of the quota it stored no whole chunk, and a cluster of 3 refused writes until its restart.
- **Cause:** the store made no test allocation below half of the learned limit. The rest of that limit held no chunk, so the use never reached the half.
- **Fix:** it also tests while the limit leaves room for at most two segments.
- **Cost:** such a test allocates up to about 600 MiB for a moment, with the default chunk size.
- **Tests:** `limit_without_room_for_a_segment_ends_in_an_empty_store`.
