# The capability of many parts fills the reader's uplink (open)

- **Found by** a model that tested the core.
- **Symptom:** two objects of 4,000 parts of 1,000 bytes were uploaded at once. A user's `cat` of one, over 2 Mbit/s up and 20 down, exited with 4, "no holder served", in
  2 of 2 runs. An administrator, or an object with consecutive blob IDs, took 2 s. Without a limit on the link, a read of 10,000 such parts sent 7.5 GiB. Larger parts were not tried.
- **Cause:** the capability has a range for each run of blob IDs. `ReaderMessage::Open` carries all of it to each holder of each blob, ahead of the requests for blocks.
- **Suggested fix:** send a capability once on each connection and refer to it, or issue one for each page of blobs.
- **Test:** expected to fail: `test_requests_for_scattered_parts_grow_linearly`.
