# A protected file that had lost a chunk could not be restored from its backup

- **Found by:** A model that tested a researcher's tasks.
- **How it showed:** After `protect --until` and the loss of one chunk, `sync --checksum` of the backup exited 6, and the file stayed unreadable.
- **Cause:** `sync` repaired a file by a new version, which protection refuses.
- **Fix:** For a protected file, an owner's client encrypts each chunk at risk with the blob's key, compares its hash with the index, and stores it under its
  old ID. The index changes nothing, so snapshots are repaired too. A replacement by a new blob was rejected: the index cannot verify its content, so an owner could have
  replaced a protected file. A modified client can only add wrong copies, which witness no drop, as the original writer always could.
- **Cost:** One new query. A chunk of which an edit has overwritten a part cannot be rebuilt, because the backup lacks those bytes and the index has only the chunk's hash.
- **Test:** `backup_repairs_protected_files_only_for_an_owner_and_with_their_recorded_content`.
