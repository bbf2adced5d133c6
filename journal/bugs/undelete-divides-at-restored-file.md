# `undelete -r` takes one restored file for an undone `rm -r` (open)

- **Found by** a model that tested the fixes of `undelete`. It is a cost of [separating an undone removal](undelete-joins-interrupted-removal.md).
- **Symptom:** One file was restored between an interrupted `rm -r` and its repeat. `undelete -r` restored 3,954 of 6,000 files. It exits 0, and prints the `--at` that restores the rest.
- **Cause:** The index records the directory of an `rm -r`, but not the command. The client infers from the files whether one was undone.
- **Attempts:** Three rules were built, and each misjudged some history. This one was kept because a wrong division prints its remedy, whereas a
  wrong union silently restores old versions. An exact rule needs a command ID in each removal, which is a new stored format.
- **Test:** `recursive_removal_includes_an_interrupted_one_of_which_one_file_was_restored`, expected to fail.
