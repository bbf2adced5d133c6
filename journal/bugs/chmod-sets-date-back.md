# At feature level 1, a `chmod` moved `LastModified` back (partly open)

- **Found by:** a model that tested [the fix for `chmod` at that level](chmod-hides-local-edit.md), of which this is a regression.
- **Symptom:** After a rename over a key, `touch -d` of the directory and a `chmod`, the date preceded the key's previous content. `aws s3 sync` kept that content in a mirror.
- **Cause:** The directory's modification time was taken as a bound on the rename, but a user can set it.
- **Fix:** A directory's time before the file's first commit counts as set back, and its change time is used.
- **Not fixed:** A later time, or an overwritten file, gives no such sign. 9e1822f missed every rename.
- **Cost:** Such a `chmod` advances the date, so a sync can copy the file again (reasoned).
- **Test:** `test_change_of_permissions_does_not_hide_a_rename`. `test_change_of_permissions_does_not_hide_the_rename_of_an_overwritten_file` is the expected failure.
