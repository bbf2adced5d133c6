# One file over the quota stopped `--watch` from storing any later file

- **Found by** a model that tested the connectors under faults.
- **Symptom:** a file of 5 bytes was still missing after 40 s.
- **Cause:** the refusal ended each pass, which lost its observations, so no new file ever counted as unchanged.
- **Fix:** with `--watch`, a lack of space fails only its file. The pass defers the new files that are at least as large, so a full volume gets few requests.
- **Cost:** none.
- **Tests:** `test_watch_stores_the_files_that_fit_the_quota`.
