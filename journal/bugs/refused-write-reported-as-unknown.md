# A write just after the loss of a quorum is reported as unknown (open)

- **Found by** a model that reviewed the known limits.
- **Symptom:** A library client or a mount gets an unknown outcome for a write that started after the outage. On a mount both outcomes are `EIO`.
- **Cause:** Within 1 s of a reply from the index, a client sends its mutation without a probe.
- **Fix:** None. The answer is true: a voter may hold that request and apply it later. A probe before each mutation costs a round trip, and only narrows the interval; `Client::with_quorum_check` does that for the S3 endpoint. POSIX has no error number for an unknown outcome.
- **Test:** `mutation_just_after_the_loss_of_the_quorum_is_refused`, expected to panic.
