# The capability of many parts fills the reader's uplink

- **Found by** a model that tested the core.
- **Symptom:** two objects of 4,000 parts of 1,000 bytes were uploaded at once. A user's `cat` of one, over 2 Mbit/s up and 20 down, exited with 4, "no holder served", in
  2 of 2 runs. An administrator, or an object with consecutive blob IDs, took 2 s. Without a limit on the link, a read of 10,000 such parts sent 7.5 GiB. Larger parts were not tried.
- **Cause:** the capability has a range for each run of blob IDs. `ReaderMessage::Open` carries all of it to each holder of each blob, ahead of the requests for blocks.
- **Fix:** both ends of a read connection retain its last 8 capabilities of 2 KiB or more, and `OpenWithRetained` names one by its index. The source announces that before its first
  reply. Until a reply arrives, the reader defers the messages from the first repeat on. A source checks the retained capability for each message, as before.
- **Cost:** two new frames, which 0.3.0 skips or never gets. The second part of a large object waits for one round trip on a new connection.
- **Remains (from reading):** the cache of a storage peer fetches with a delegation for each blob, which contains the whole capability.
- **Tests:** `test_requests_for_scattered_parts_grow_linearly`, `large_capability_is_repeated_only_to_a_source_that_retains_none`.
