# A restored multipart object kept its ETag but not its parts

- **Found by:** a model that tested the clients' fixes.
- **Symptom:** After `put -r` restored it, the ETag ended in `-2`, and `partNumber=2` got 416. It was seen without a script of its own.
- **Cause:** The parts of an object are its blobs, and `put -r` and `cp` between volumes store one blob.
- **Fix:** Both list the lengths of the parts in the metadata key `heronfs-part-lengths`. It counts only while it agrees with the ETag and the size.
- **Considered:** One upload for each part would need a second way to commit.
- **Limit:** If the list does not fit in the 8 KiB of metadata, the copy has one part, and `PartsCount` says so. Parts of equal length take one item.
- **Cost:** About 50 bytes for each such object.
- **Test:** `test_backup_restores_a_volume_whose_copies_are_all_lost` and `test_copy_to_another_volume_keeps_the_parts`.
- **Later:** [CopyObject dropped the list](copy-object-drops-parts.md).
