# `put REMOTE -- COMMAND` undoes a `chmod` that is made while the command runs

- **Found by:** a model that tested the file commands, with release 0.3.0.
- **Symptom:** The file is set to 0600 during the command, and has its new content with 0644 afterwards.
- **Cause:** `commands/put.rs` commits the mode that `check_destination` has read before the command. By reading, `put -` does the same.
- **Fix:** from level 4 the client sends no mode, and the index keeps that of the replaced file.
- **Test:** `test_put_of_a_command_keeps_a_mode_that_is_set_while_it_runs`.
