# Processes that waited in `munmap` delayed the reads of others

- **Found by:** a model that tested the mount's fixes. The [fix for reads into mappings](read-into-mapping-is-lost.md) caused it.
- **Symptom:** Beside 8 such processes, a read of one byte took 11 s; with 7, 0.01 s. One process with 3 reads into a mapping stopped all other such reads.
- **Cause:** They took all 16 [permits for searches](many-reads-deadlock-mount.md), or all 3 for stores. Both were held for as long as the caller's memory map was locked.
- **Fix:** Both limits are gone. Searches have their own pool of threads, which grows to 4,096. A store waits only until the watchdog's socket has space.
- **Cost:** Up to 2 threads of the daemon for each blocked process, and one of the watchdog for each blocked read.
- **Tests:** Both cases of `test_processes_in_munmap_delay_no_other_read_or_lock` failed before.
