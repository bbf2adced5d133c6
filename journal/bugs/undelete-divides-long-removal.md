# `undelete -r` divides a long `rm -r` at a rewritten file (open)

- **Found by** a model that tested the fixes of `undelete`. It is a cost of [separating an undone removal](undelete-joins-interrupted-removal.md).
- **Symptom:** A job rewrote the last file of `job/checkpoints` 11 s into `rm -r job`. `undelete -r job/checkpoints` restored 1 of 21 files. A second model showed the same 1.5 s into it, with `cp -a` of an empty file, which looks restored. It exits 0, and prints the `--at` that restores the rest.
- **Cause:** The index records the directory of an `rm -r`, but not the command. The client infers from the files whether one was undone.
- **Attempts:** Three rules were built, and each misjudged some history. This one was kept because a wrong division prints its remedy, whereas a
  wrong union silently restores old versions. An exact rule needs a command ID in each removal, which is a new stored format.
- **Test:** `recursive_removal_is_whole_although_a_job_rewrites_its_last_file_much_later`, expected to fail.
