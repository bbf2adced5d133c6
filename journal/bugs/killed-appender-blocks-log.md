# After a writer was killed, appends through its shared descriptor failed

- **Found by** a model that tested the mount's fixes.
- **Symptom:** every later append got `EOPNOTSUPP`. It came with the [recognition of `RWF_NOAPPEND`](append-call-boundaries.md).
- **Cause:** the daemon counted the killed write to the kernel's length, although the kernel had received `EINTR`.
- **Fix:** a write counts only when its reply is sent. After an interrupted one, the mount raises the kernel's length.
- **Cost:** None known; not measured.
- **Tests:** `test_appends_continue_after_a_writer_was_killed_in_its_call`.
