# `chmod` of a file that was being written was not stored

- **Found by** a model that tested the mount.
- **Symptom:** other hosts saw the old mode, and the writer's commit undid their later `chmod`.
- **Cause:** any caller's mode went into the draft.
- **Fix:** it is stored at once, unless the file is new or the caller's own process has truncated it. The time stays in the draft, because it describes that
  content.
- **Cost:** one more request, which fails in an outage.
- **Test:** `test_chmod_beside_a_writer_is_stored_at_once_and_is_not_repeated`.
