# One job's locks made each file of other processes cost seconds

- **Found by** a model that tested the mount's limits.
- **Symptom:** beside 2,000 `flock` locks, a small file cost the daemon 1.8 s instead of 2 ms.
- **Cause:** each `open`, first write and commit read the writer's ancestors from `/proc` once for each lock, and each lock had a record for each open file.
- **Fix:** the locks of the same processes share one group of records, and a request reads each ancestry once.
- **Cost:** a file that a process has written under one of its locks counts for its later ones too, while it keeps any.
- **Tests:** `test_locks_add_no_system_calls_to_the_files_of_another_process`.
