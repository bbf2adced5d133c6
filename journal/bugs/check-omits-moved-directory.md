# `check` and `checksum -r` omitted a directory that moved within the tree

- **Found by:** a model that read the tree commands.
- **Symptom:** The manifest had a moved file under neither name, and the command exited 0.
- **Cause:** That of [`cp -r`](tree-copy-omits-renamed-directory.md), whose fix these commands lacked.
- **Fix:** They share its check of the recorded renames, and exit 1.
- **Cost:** Two queries for each remote tree. A tree in which a job renames files cannot be checked, except through a snapshot.
- **Test:** `test_directory_that_is_moved_behind_a_listing_fails_the_command` failed before.
