# A plain append rarely gets `EOPNOTSUPP` (open)

- **Found by** a model that recorded histories. 9e1822f did not show it in 3 runs.
- **Symptom:** Two processes on each of two mounts appended to one log. A follower on one mount kept reading after its `ESTALE`. On an overloaded machine,
  5 of about 1,800 appends there failed, and stored nothing. A repeat succeeded. It was not seen with a follower that reopens the file.
- **Cause,** from reading: an offset below the length that the kernel should certainly have [is taken for `RWF_NOAPPEND`](append-call-boundaries.md).
  Why the kernel's length was lower is not established.
- **Attempts:** None. Skipping that rule when `/proc` shows a plain `write` should cover every caller that the daemon may trace.
- **Test:** None, because no deterministic trigger is known.
