# `retire` retired another peer, failed on a corrupt file, or never returned

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A peer that took over the address was retired too. A chunk file that vanished and returned corrupt made the command
  fail until a restart. With a failed index file or no free inode it polled for ever.
- **Cause:** The command polled by address. The scan kept a corrupt file like an unreadable one. The peer reported a remaining role for both
  of the last faults.
- **Fix:** `retire` and `scrub` pin the peer ID of a first status call. The scan removes a file that it has read and that fails its hash.
  The peer answers with a failure, which the command retries for its timeout.
- **Considered:** The first form retried the first refusal for the whole timeout instead of 5 s, which made an existing test take 120 s.
- **Cost:** One more call.
- **Test:** `retire_leaves_another_peer_at_its_address_in_service`, `retire_removes_a_chunk_file_that_returns_corrupt`,
  `retire_fails_for_a_peer_that_cannot_open_its_index_file` and `test_retire_fails_for_a_peer_that_cannot_write_its_state`.
