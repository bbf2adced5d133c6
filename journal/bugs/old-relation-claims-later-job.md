# An old record tied an unrelated job's file to a lock

- **Found by** a model that tested [those records](lost-lock-fails-unrelated-job.md), before their release.
- **Symptom:** An unlock published the job's empty file, and a lost lock refused its writes, if the holder had once written that file or the thread that opened it had ended.
- **Cause:** A record outlasted the commit, and an ended opener counted as an ancestor.
- **Fix:** Records end when the file has no writer and no draft. That of an ended opener counts only for stores through a mapping.
- **Cost:** None known; not measured.
- **Test:** `test_release_leaves_the_file_of_an_unrelated_opener_that_has_ended`. A lost lock now [refuses every process](lock-misses-other-volume.md).
