# A failed `close` succeeded when its handler repeated it

- **Found by** a model that tested the connectors under faults.
- **Symptom:** the second `close` returned, and the file did not exist.
- **Cause:** it raised only while no exception was being handled, so as not to hide one. A wrapper did not even pass it on.
- **Fix:** in a handler it raises that exception again. A failed file is never `closed`, so wrappers pass each `close` on.
- **Cost:** `closed` is false after a failure.
- **Tests:** `test_retry_of_a_failed_close_raises_in_its_handler_too`.
