# At feature level 1, a `chmod` moved `LastModified` back

- **Found by:** a model that tested [the fix for `chmod` at that level](chmod-hides-local-edit.md), of which this is a regression.
- **Symptom:** After a rename over a key, `touch -d` of the directory and a `chmod`, the date preceded the key's previous content. `aws s3 sync` kept that content in a mirror.
- **Cause:** The directory's modification time was taken as a bound on the rename, but a user can set it.
- **Fix:** Release 0.2.0 detected only some such times. From 0.3.0 the guess is deleted: a `chmod` of level 1 advances the date, so a sync can copy the file once more.
- **Test:** `test_change_of_permissions_does_not_hide_a_rename`.
