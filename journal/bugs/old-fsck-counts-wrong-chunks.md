# The `fsck` of 0.2.0 counted the wrong chunks of an edited striped file

- **Found by:** It was a known issue of release 0.3.0.
- **How it showed:** That `fsck` counted the copies of other chunks of the same blob, so it could miss a loss.
- **Cause:** It derives the chunks from the slices of a listed entry, and does not know that a striped blob is a permutation of its content.
- **Fix:** A client below level 3 gets the slices of such an entry in their stored order. It cannot open the file, so it uses them only to count copies.
- **Rejected:** A denial, as for packs. The ID of a striped blob has no mark, and that `fsck` sends the same requests as `ls`, a read and a write of 0.2.0.
- **Cost:** A peer converts each such entry for those clients.
- **Test:** `slices_of_a_truncated_striped_file_name_its_stored_chunks`. `test_fsck_of_release_0_2_finds_a_lost_chunk_of_a_truncated_file` needs that program in `HERONFS_0_2_BINARY`, which CI lacks.
  It failed before, and also with a first fix that missed relayed replies.
