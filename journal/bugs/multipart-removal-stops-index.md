# The removal of multipart objects stopped every volume on the voters

- **Found by:** A model that tested the index.
- **How it showed:** `rm -r`, `purge` and `snapshot delete` of 200 objects of 10,000 parts took 11 to 24 s each, in which no other volume answered.
- **Cause:** The work budget counted an entry as one unit, whatever its number of blobs.
- **Fix:** From level 4 the budget also ends after 12,288 written records or 768 KiB, which the state counts for every command. Scans charge for the blobs that they decode.
- **Cost:** Such a tree needs more commands. A batch that names 256 large objects one by one is still one command.
- **Test:** `one_command_changes_a_bounded_number_of_references_to_parts`.
