# A peer exited if it had no descriptors when it first became a voter

- **Found by:** A model that read the peer, as a lead.
- **How it showed:** With two free descriptors, each peer exited at `bootstrap`.
- **Cause:** The index thread starts on first use, and its runtime needs descriptors. The control loop treated a failure as fatal.
- **Fix:** The peer refuses the request or drops the message, keeps changes of state, and tries again at the next input.
- **Cost:** None.
- **Test:** `peer_without_descriptors_for_its_index_thread_starts_it_later`.
