# A write was refused if only the chain reached a holder

- **Found by** a model that tested the data side of the core.
- **Symptom:** with a target of 3 copies and one cut link between the client and one of 9 peers, 24 of 30 writes of 4 segments exited 4.
- **Cause:** a holder behind the chain's head gets the chunk from another holder, but only its direct confirmation counted. The swarm saw 3 copies, so no repair came.
- **Fix:** after 400 ms a peer that has answered relays the question to a silent holder. It finds the address in the ring, so a client cannot make it dial any other. The confirmation is as fresh as a direct one, because its age counts from the client's request. An old peer answers `Unsupported`, and the next is tried.
- **Rejected:** dialing every holder during the upload costs each write handshakes, and cannot cover a cut that starts later.
- **Cost:** such a commit takes 0.4 s longer, and that client reads the file from fewer holders.
- **Test:** `holders_that_the_client_cannot_reach_are_confirmed_through_another`.
