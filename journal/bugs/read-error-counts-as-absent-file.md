# A read error at a start counted as an absent file

- **Found by** a model that tested suspected faults on real processes.
- **Symptom:** one `EIO` on `peer.state` returned a retired peer to service, and one on `owner` gave a peer another's storage directory.
- **Cause:** `fs::read(..).ok()`, also for `cluster`, `cluster_size`, `first_address`, `feature-level`, `ring_positions`, `storage_directories` and `identity`.
- **Fix:** only `ENOENT` means absent. Any other error fails the start, or counts as a failed disk in a storage directory that the peer has used. An owner whose identity cannot be read keeps its directory.
- **Cost:** a peer with one such unreadable file does not start until it is readable or removed.
- **Tests:** `unreadable_file_does_not_count_as_absent_at_a_start`.
