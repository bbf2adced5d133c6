# `retire --cancel` was acknowledged before it was durable

- **Found by** a model that read the operator's tools.
- **Symptom:** a peer that was killed before its next write of `peer.state`, or could not write it, retired again after its restart.
- **Cause:** only the start of a retirement waited for the state file.
- **Fix:** the peer refuses the call until the file has the new value, and the client repeats it for 5 s.
- **Cost (reasoned):** one more poll interval for the command.
- **Test:** `cancellation_of_a_retirement_is_acknowledged_only_when_it_is_durable`.
