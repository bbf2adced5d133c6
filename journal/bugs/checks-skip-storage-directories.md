# `inspect --verify` and `scrub` pass a peer whose second disk is corrupt or absent

- **Found by:** a model that tested the operator's tools.
- **Symptom:** `inspect --verify DATA_DIR` listed 16 of a peer's 32 chunks, and exited 0 beside a corrupt one in its storage directory. With that directory gone,
  `scrub` printed "0 corrupt" and exited 0, while `status` warned of the failed disk.
- **Cause:** `inspect` reads only its argument, although the file `storage_directories` there lists the others. `run_requested_scrub` (`driver/scrub.rs`) checks the
  inventory, from which the chunks of an unreadable disk are withdrawn. The command also exits 0 if the index storage has failed.
- **Fix:** each start records the configured directories, which `inspect` also reads; with `--verify` it fails for an unreadable one. The older record keeps directories that were removed from the configuration. `scrub` exits 4 while a directory is unreadable. A failed index stays a field of the result: an index is in that state for a moment during its rebuild, too.
- **Tests:** `test_inspect_finds_a_corrupt_chunk_in_a_storage_directory` and `test_scrub_fails_while_a_storage_directory_is_unreadable`.
