# A rename was refused for a path that no longer existed

- **Found by:** the project, and reproduced by a model.
- **Symptom:** `mv` of an empty directory failed with "a path has 4116 bytes".
- **Cause:** A directory's bound on the paths below it never fell.
- **Fix:** From feature level 2, a rename that the bound would refuse measures it again. It descends only where a bound is too
  high.
- **Cost:** Only a rename that was refused before does any work. One that must read over 65,536 entries is still refused.
- **Test:** `rename_ignores_long_paths_that_no_longer_exist` failed before.
