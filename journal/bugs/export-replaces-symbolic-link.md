# `volume export` replaces a symbolic link, and leaves its target outdated

- **Found by:** a model that tested the operator's tools.
- **Symptom:** an export to a link that led to the backup disk exited 0. The link became a local file, and the backup disk kept the earlier export.
- **Cause:** `export_index` (`commands/volume/backup.rs`) follows the link for its check of the type, and then renames the new file onto the link.
- **Fix:** the command resolves a link first, and fails if its target does not exist.
- **Test:** `test_export_to_a_symbolic_link_replaces_its_target`.
