# `echo > file` exited 0 in a volume at its quota

- **Found by** the project's fifth independent check.
- **Symptom:** nothing was saved, and the shell reported no error.
- **Cause:** the quota was checked at the commit, and a shell ignores the result of `close`.
- **Fix:** a draft's first write asks for the usage, and so does one that outgrows the answer. It fails with `EDQUOT` unless the room, the discardable
  versions and a replaced version without retention suffice. Without an answer in 3 s it succeeds.
- **Not fixed:** another client can use the room before the commit, and holes and rewritten blocks count only then. A peer of the earlier release
  cannot count discardable versions, so writes pass while any is retained.
- **Cost:** one query for each written file in a volume with a quota, and one every 2 s otherwise. A refused file's recovery copy ends at the refused
  write.
- **Tests:** `test_mount_quota.py`.
