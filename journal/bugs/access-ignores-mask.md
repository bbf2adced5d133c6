# `access` was true for every file and mode

- **Found by** a model that ran everyday programs on the mount.
- **Symptom:** `git commit` tried to run a hook of mode 644.
- **Cause:** the request's mask was ignored.
- **Fix:** `X_OK` needs an execute bit on a file, and `W_OK` a grant for writing.
- **Cost:** None known; not measured.
- **Tests:** `test_access_requires_an_execute_bit_for_a_file`, `test_user_with_read_access_cannot_open_for_writing`.
