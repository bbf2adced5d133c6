# `cp -r` created directories with another mode than 0755 one at a time

- **Found by** a model that compared the commands with those of release 0.3.0. No release has the bug.
- **Symptom:** 1,500 directories with the mode 0775 took 23 s, against 5 s in that release.
- **Cause:** such a directory must precede its descendants, and the whole listing waited for it.
- **Fix:** only its descendants wait. In a later run the times were 2.6 s and 2.2 s.
- **Cost:** none.
- **Tests:** `test_copy_creates_each_directory_before_its_concurrent_descendants` checks the order. No test asserts the speed.
