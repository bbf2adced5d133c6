# `cp -r` into a parent overwrites its own source

- **Found by:** a model that tested the tree commands, with release 0.3.0.
- **Symptom:** `cp -r /data/t/run /data/t`, where `run` has 1,500 files and a directory `run` with the same names, exits 0. No path then has the content of an outer file; only
  retained versions do.
- **Cause:** `commands/cp.rs` refuses only a destination below the source. The copy of `run/run/` replaces files of the source, which later pages of the listing return.
- **Fix:** See [its record](copy-into-parent-replaces-source.md).
- **Test:** `test_copy_into_a_parent_keeps_the_content_of_its_source` failed before.
