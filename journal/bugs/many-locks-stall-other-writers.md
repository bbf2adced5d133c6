# One job's locks made each file of other processes cost seconds

- **Found by** a model that tested the mount's limits.
- **Symptom:** beside 2,000 `flock` locks, a small file cost the daemon 1.8 s instead of 2 ms.
- **Cause:** each `open`, first write and commit read the writer's ancestors from `/proc` once for each lock, and each lock had a record for each open file.
- **Fix:** the locks of the same processes share one group of records, and a request reads each ancestry once.
- **Also fixed:** the exit of a job with 2,000 locks and 10,000 files that it had read had not ended after 4 minutes, because each lock wrote back every other file.
  Concurrent releases now share one writeback, and the `close` of an exiting process makes none.
- **Not fixed:** a grant, or an explicit `close` of a lock, still writes back each file that its holder has read through a writable descriptor. Nothing tells whether that is mapped.
- **Cost:** a file that a process has written under one of its locks counts for its later ones too, while it keeps any.
- **Tests:** `test_locks_add_no_system_calls_to_the_files_of_another_process`, `test_exit_of_a_holder_writes_its_files_back_once_for_all_locks`.
