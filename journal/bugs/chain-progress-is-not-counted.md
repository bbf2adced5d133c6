# Writes timed out while their chunks moved along the chain

- **Found by** a model that tested the data path.
- **Symptom:** with 7 healthy peers at 1 MB/s, 9 to 24 of 24 writes failed with "no chunk was stored in 28.5s".
- **Cause:** only the head reported its blocks, and the events of later holders did not restart the timeout.
- **Fix:** a forwarder passes on the progress of its receiver, and each receipt or store of a chunk counts too.
- **Cost:** none: the report replaces a heartbeat. A forwarder of 0.3.0 passes on only the events.
- **Tests:** `blocks_that_reach_the_last_holder_count_as_progress`.
