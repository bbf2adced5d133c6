# `pipe_file` and PutObject turned mode 0600 into 0644

- **Found by** a model that tested the access controls.
- **Cause:** they send no mode, and the index kept the earlier one only for a write by node.
- **Fix:** from level 4, new content without a mode keeps that of the file that it replaces. A `stat` in each client would cost a round trip, and race with `chmod`.
- **Test:** `test_object_keeps_the_mode_of_the_private_file_that_it_replaces`.
