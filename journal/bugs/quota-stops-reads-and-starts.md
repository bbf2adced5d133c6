# Writes that reached a quota of the file system stopped reads and starts

- **Found by** a model that tested suspected faults on real processes.
- **Symptom:** on btrfs subvolumes with a quota, `cat` failed after the writes were refused, and peers exited at their next start.
- **Cause:** free space came only from `fstatvfs`, which shows no such quota. Chunks took what the index's reserve released, the index never refused a write, and the start needed a truncation of `segments.log`. At its quota btrfs refuses truncations too.
- **Fix:** after `ENOSPC` or `EDQUOT` that `fstatvfs` does not explain, the store's capacity is 95% of its present use, until a test allocation of a tenth more succeeds. The index measures its free space by allocation after a lack of space, and unlinks a reserve that it cannot truncate. A start tolerates a full `segments.log`.
- **Rejected:** the present use less `reserve`, which is a share of the whole file system and can exceed the quota; and an expiry of the limit without a test, after which the peer would fill, fail and move copies away in turn.
- **Cost:** a test allocation at intervals of 5 s to 10 minutes while a quota binds. A restart forgets the limit until one write has failed. Only btrfs quota groups were run.
- **Tests:** `tests/test_disk_quota.py`.
