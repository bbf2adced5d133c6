# A reported unlock error failed a later holder

- **Found by** a model that tested [the fix for a lost unlock error](rename-takes-unlock-error.md), which caused it.
- **Symptom:** a job kept a mapping whose stores had failed its unlock. The next job locked that file, got `EDQUOT` at its unlock, and lost its write to another file with `EIO`.
- **Cause:** the release no longer cleared the error either.
- **Fix:** the error [concerns only the locks that were granted before it](journal-removal-takes-unlock-error.md), also on the locked file.
- **Cost:** none.
- **Test:** the later holder in `test_failed_commit_of_a_mapping_fails_its_publication` failed before.
