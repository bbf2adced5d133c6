# `fs.put(".", directory)` stored the tree one level too deep

- **Found by** a model that compared the package with that of release 0.3.0. No release has the bug.
- **Symptom:** the call returned, the files were below the name of the working directory, and their older copies stayed.
- **Cause:** the planning of transfers, which replaced fsspec's, took only a final `/` for the entries of a directory.
- **Fix:** a final `.` or `..` means the same, as for `cp`.
- **Cost:** none.
- **Tests:** `test_put_of_a_dot_stores_the_entries_of_the_directory`.
