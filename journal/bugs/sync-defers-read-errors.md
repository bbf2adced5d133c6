# `sync --min-age` took a failed disk for changed files

- **Found by** a model that tested the connectors under faults.
- **Symptom:** after `EIO` from the source it exited 0 with 727 deferred files and no message.
- **Cause:** any failure to read a file's state counted as a change, which dropped the error.
- **Fix:** a file is deferred only if its state was read and differs, or its path is gone. Such a file causes another pass, and stops the removals of its own.
- **Cost:** none.
- **Tests:** `test_unreadable_state_of_a_file_is_no_change`, `test_failed_system_call_gives_an_error_or_an_equal_tree`.
