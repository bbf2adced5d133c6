# After one `EIO` of the cache disk, a complete recovery file had wrong bytes

- **Found by** a model that reviewed the mount against Linux's interfaces.
- **Symptom:** the second `sync MOUNTPOINT` succeeded, and all 12,288 stored pages were wrong.
- **Cause:** Linux reports a failed writeback once. Each sync used a new descriptor, and a checkpoint had no checksums.
- **Fix:** the spool syncs through the descriptor of its writes, a failure is permanent, and the draft is then committed or failed. A checkpoint [has
  checksums](../failed-drafts.md#checksums-of-a-checkpoint). A recovery file is verified on the disk, not in the page cache.
- **Cost:** a second copy of the checksums in memory, and one `fdatasync` at a draft's first overwrite of checkpointed bytes.
- **Test:** `test_sync_never_succeeds_with_bytes_that_a_failed_writeback_has_lost`, `test_recovery_file_of_a_checkpoint_lists_only_its_intact_blocks`.
