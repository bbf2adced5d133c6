# Over 70 concurrent reads of a process that unmapped a file hung the mount

- **Found by:** a model that tested the [fix for reads into mappings](read-into-mapping-is-lost.md), which caused it.
- **Symptom:** With 100 threads in `pread`, one in `munmap` and one in `mmap`, every call on the mount hung until that process was killed.
- **Cause:** The search for a read's destination waits for the caller's memory map, which `munmap` holds during its writeback. The searches
  took every spare thread and then the workers, so nothing served the writeback.
- **Fix:** Searches run on [threads of their own](blocked-processes-delay-reads.md), 2 for each process. At most 16 blocking writes to the spool run at once.
- **Attempts:** A test that queued the calls at a paused daemon passed without the fix. With only a total limit of 16, [one blocked process delayed the others](blocked-process-takes-all-searches.md).
- **Cost:** A thread switch for each direct read while the mount has a writable mapping. It was over half of that read's added time.
- **Test:** `test_munmap_completes_beside_many_reads_of_its_process` hung before.
