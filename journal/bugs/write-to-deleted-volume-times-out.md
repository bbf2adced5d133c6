# A write to a deleted volume waited for its timeout

- **Found by** a model that tested [the fix for locks in deleted volumes](deleted-volume-fails-other-volumes.md).
- **Symptom:** 3 of about 100 lock renewals in deleted volumes failed after 30 s with "the peer is not a voter", and delayed the mount's changes as long.
- **Cause:** the root index said that the volume was missing while a call to a former voter was pending. That answer was dropped, and is requested only once.
- **Fix:** the call keeps the answer, and returns it once no voter can have the request.
- **Cost:** none.
- **Test:** `write_to_a_deleted_volume_ends_although_the_root_group_answers_before_a_former_voter` failed before.
