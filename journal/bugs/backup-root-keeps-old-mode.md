# A repeated `get -r` never updated the mode of its root (partly open)

- **Found by:** a model that tested [the fix for the modes of directories](restore-changes-directory-modes.md). 9e1822f has it too.
- **Symptom:** After `chmod 700` of a directory, its backup stayed 755, and a restore with `put -r` opened the directory again.
- **Cause:** `get -r` exempted an existing root, while `put -r` applies the root's mode.
- **Fix:** `get -r` marks a root that it creates with the extended attribute `user.heronfs.source`. A later run for the same path closes it with its source, but [never opens it](repeated-get-opens-private-backup.md).
- **Not fixed:** Any other root can be a home or a shared directory, and keeps its attributes. So does one on a file system without extended attributes.
- **Cost:** One extended attribute on the root.
- **Test:** `test_repeated_get_follows_the_permissions_of_its_root`. Its case with a prepared root is expected to fail, as is `test_repeated_get_follows_the_permissions_of_a_root_on_ramfs`.
