# One lost chunk stopped a backup or a copy

- **Found by:** Models that fixed `undelete` and tested the operator's tools.
- **How it showed:** `get -r` and `cp -r` ended at the first file without a live copy. `cp`, `restore` and `undelete` of a readable file
  failed if a chunk that an edit had replaced was lost.
- **Cause:** Exit code 4 was taken for an outage of the cluster. A copy confirmed every chunk of its blobs.
- **Fix:** The commands continue if the index still answers. A copy confirms only the chunks that its version uses.
- **Cost:** Each lost file costs one timeout, concurrently.
- **Test:** `get_and_cp_continue_after_a_file_whose_copies_are_lost` and `copy_needs_no_chunk_that_an_edit_has_cut_off`.
