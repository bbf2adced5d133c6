# A waiting `retire` undid `retire --cancel`

- **Found by:** a model that tested the operator's tools.
- **Symptom:** `--cancel` exited 0, and the peer went on to drop every chunk.
- **Cause:** `retire` polls with the request that starts a retirement, because no other reports the progress.
- **Fix:** It reads the status before each poll, and fails if the peer is in service. A cancellation can still fall between the two, so `--cancel` checks
  the status 0.5 s later and repeats itself. After 3 attempts it exits 4, as it does beside a `retire` of release 0.1.0.
- **Considered:** A new request for the progress would need a second path for peers of release 0.1.0.
- **Cost:** One more call for each poll, and 0.5 s for `--cancel`.
- **Test:** `cancellation_ends_a_waiting_retire`.
