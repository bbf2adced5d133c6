# `retire --cancel` was ignored during the first steps of `retire`

- **Found by:** a model that read the fixes of `retire`.
- **Symptom:** `--cancel` exited 0, and the peer then began to retire.
- **Cause:** `retire` first checks the remaining peers and completes creations, which can take seconds. The peer had no retirement to cancel.
- **Fix:** The peer counts cancellations, and `retire` stops if that count has risen since its first request.
- **Cost:** One field of the status, and one call.
- **Test:** `cancellation_ends_a_retire_that_has_not_reached_the_peer_yet`.
