# One process in `munmap` delayed the direct reads of all others

- **Found by:** a model that tested [the fix for that deadlock](many-reads-deadlock-mount.md), of which this is a regression.
- **Symptom:** An unrelated read of one byte took 12 s instead of 0.01 s.
- **Cause:** The process's searches took all 16 permits.
- **Fix:** Each process gets 2. [Eight such processes](blocked-processes-delay-reads.md) then had the same effect.
- **Cost:** A process's further reads wait for those searches (reasoned).
- **Test:** `blocked_process_does_not_delay_the_search_of_another`.
