# A disk on which the `open` of a chunk hung was not reported

- **Found by:** a model that read the [fix for hung disks](hung-disk-still-counts.md).
- **Symptom:** From reading, the copies on such a disk kept counting.
- **Cause:** That call was not registered with the disk monitor, whose `stat` can succeed from memory.
- **Fix:** It is registered.
- **Cost:** None known; not measured.
- **Test:** `hung_open_counts_as_running_after_its_read_is_cancelled`.
