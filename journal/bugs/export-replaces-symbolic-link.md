# `volume export` replaces a symbolic link, and leaves its target outdated (open)

- **Found by:** a model that tested the operator's tools.
- **Symptom:** an export to a link that led to the backup disk exited 0. The link became a local file, and the backup disk kept the earlier export.
- **Cause:** `export_index` (`commands/volume/backup.rs`) follows the link for its check of the type, and then renames the new file onto the link.
- **Suggested fix:** share the code of `get`, which replaces the target of a link.
- **Test:** `test_export_to_a_symbolic_link_replaces_its_target`, an expected failure.
