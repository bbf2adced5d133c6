# `retire` retired another peer

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A peer that took over the address was retired too.
- **Cause:** The command polled by address.
- **Fix:** `retire` and `scrub` pin the peer ID of a first status call.
- **Cost:** One more call.
- **Test:** `retire_leaves_another_peer_at_its_address_in_service`.
