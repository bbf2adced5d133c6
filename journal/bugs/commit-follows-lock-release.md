# Changes landed after the release of their lock

- **Found by** models that tested the mount and its locks.
- **Symptom:** a job under `flock counter.lock` was killed in `close`, and its commit later undid 5 increments of another host. Jobs that stored through a mapping lost 7 to 13 of 80 increments without a fault. A SQLite WAL handover lost 100 committed rows.
- **Cause:** a release committed only the locked file. It ignored operations that continue after `EINTR`, commits that the release of a handle starts, and files that are still open.
- **Fix:** the end of an exclusive lock waits for interrupted changes and running commits, writes back the holder's mappings, and commits every draft that the holder changed under the lock. Local waiters wait for that too.

| which open files a release commits | result |
|---|---|
| Only `NAME-journal` and `NAME-wal` (not built) | Every other program must close its files before it unlocks. |
| All that changed under the lock (not built) | Each SQLite transaction would publish the half-written files of unrelated jobs. |
| **All, except those whose writers are no descendants of the holder** | Chosen. An ancestor may have passed its mappings to the holder, so those count. Its other drafts lose the right to replace a later version. |

- **Cost:** a process that writes a file while it holds an exclusive lock publishes that file at the release. As after an `fsync`, its later writes are edits, which conflict with another host's. A release waits for a running commit of any file that changed under it, and drops the cached pages of the holder's writable mappings. A WAL transaction commits its log even with `synchronous=NORMAL`.
- **Tests:** `test_release_commits_the_holders_other_open_files`, `test_release_commits_the_holders_mapping_of_another_file`, `test_next_holder_waits_for_the_change_of_a_killed_one`, `test_killed_lock_holders_lose_no_update`.
