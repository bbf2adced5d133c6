# A chunk that the scrub had withdrawn counted again after a restart

- **Found by** a model that tested the operator's tools.
- **Symptom:** a copy with a bad sector was withdrawn, and its peer restarted. `fsck` counted it again, so with 2 intact copies no repair started,
  and two failures made the file unreadable.
- **Cause:** the withdrawal was only in memory, and a start put every file name into the inventory. The deletion of a corrupt file was not fsynced either.
- **Fix:** a withdrawal creates the empty marker `<chunk file>.withdrawn`, which a start honors. The chunk scan fsyncs the directory 1 s after a
  withdrawal, marks every file that it cannot read or remove, and runs 1 s after a start. A re-hash or a new copy removes the marker.
- **Rejected:** renaming the file. After a rollback, 0.1.0 would not see what may be the last copy, and a damaged inode cannot be renamed.
  An fsync for each marker would slow the withdrawal of a whole disk.
- **Lead:** a surplus drop could keep such a copy and drop a good one. It no longer counts, and a drop always left 3 copies that were re-hashed for it.
- **Cost (reasoned):** one failing `unlink` for each stored chunk, and 8 more listings of `chunks/` after a start. A restart no longer lets the
  peer drop an unreadable file.
- **Tests:** `last_copies_survive_read_errors_and_count_again_afterwards`, `withdrawn_file_stays_out_of_the_inventory_until_it_is_restored_or_replaced`,
  `file_that_was_never_in_the_inventory_is_durably_withdrawn`.
