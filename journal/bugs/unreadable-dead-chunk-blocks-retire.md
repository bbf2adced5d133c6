# An unreadable chunk file outlasted its blob

- **Found by:** a model that made withdrawals durable.
- **Symptom:** The file stayed for good, and `retire` kept failing.
- **Cause:** The reclaim covers only the inventory, which a withdrawn file has left.
- **Fix:** The scan that re-reads such files asks the index about their blobs, and removes those of dead ones.
- **Considered:** The file of a live blob stays, and `retire` names it. A read error can pass, and the file can be the last copy.
- **Cost:** One query for each volume with an unreadable file, at least every 5 minutes.
- **Test:** `retire_removes_an_unreadable_chunk_file_only_if_its_blob_is_dead`.
