# `open` gets `ESTALE` during replacements in a volume without retention (open)

- **Found by:** a model that tested the mount.
- **Symptom:** A file that is replaced many times a second can fail to open, although its path always exists.
- **Cause:** No version is retained for the `open` to take.
- **Fix:** None. [The fix for other volumes](chmod-fails-during-replacement.md) opens the version that the lookup found.
- **Test:** None; an expected-failure test is still missing.
