# A rename or a stop omitted the stores of a mapping

- **Found by** a model that tested the mount.
- **Symptom:** `rename` published zeros for a file that was filled through a mapping. A stopped mount kept no recovery file for such stores.
- **Cause:** modified pages are not part of the draft until the kernel writes them back. A directory's rename committed no file below it.
- **Fix:** both have the pages written back first, and a directory's rename commits the open files below it.
- **Cost:** the rename of a directory publishes the half-written files below it, as that of a file does.
- **Tests:** `test_rename_publishes_the_stores_of_a_mapping`, `test_rename_of_a_directory_publishes_its_open_files`,
  `test_stopped_mount_keeps_the_stores_of_a_mapping`.
