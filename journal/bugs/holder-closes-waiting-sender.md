# A holder closed the connection of a sender that waited for it

- **Found by** a model that measured the fix of [the chain's progress](chain-progress-is-not-counted.md).
- **Symptom:** 24 writes of 4 MiB to 7 peers at 1 MB/s took 243 s, where the links need 86 s.
- **Cause:** a holder closed a connection after 30 s without a frame, also if its chunk was complete and still being forwarded. That cancelled the rest of the chain, and the sender began again at the next holder.
- **Fix:** a connection with a complete chunk in progress may be silent for 5 minutes. The writes now take 136 s, with no closed connection, in one run each. The rest was not traced; half of the writers replace a contended holder.
- **Cost:** a holder keeps the chunk of a vanished sender in memory for that long, if a disk behind it hangs.
- **Tests:** `silent_sender_keeps_its_connection_while_the_holder_works_on_its_complete_chunk`.
