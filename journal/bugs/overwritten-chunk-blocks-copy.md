# A chunk that an edit had overwritten blocked `cp` and `undelete`

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Both exited 4 for a readable file if an unused chunk had no live copy.
- **Cause:** `copy` confirmed every chunk of the entry's blobs.
- **Fix:** It confirms only the chunks that the file uses.
- **Cost:** None known; not measured.
- **Test:** `copy_needs_no_chunk_that_an_edit_has_cut_off`.
