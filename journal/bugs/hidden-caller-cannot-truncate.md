# `ftruncate` by a caller that the daemon may not trace got `ESTALE` (partly open)

- **Found by** a model that tested [the fix for failed asynchronous writes](failed-asynchronous-write-truncates.md), whose cost it is.
- **Symptom:** after another host's append, a truncation to the length that the caller knew failed in 20 of 36 probes. It works under `flock`.
- **Cause:** Linux sends the same request after a failed asynchronous write, where it would erase that append. The mount told them apart only by
  `/proc/TID/syscall`, which Yama hides.
- **Fix:** Without that file, the truncation is accepted if the daemon has refused no write of the descriptor, and the process has neither a mapping nor a
  descriptor of AIO or io_uring. Yama hides neither. The test kernel has no Yama, so the tests hide that one file with a bind mount.
- **Rejected:** Relying on the refused write alone. A write with a bad buffer fails in the kernel without a request, and would erase the append again.
- **Not fixed:** A process that uses AIO or io_uring, or whose mappings the daemon cannot read (another user, more capabilities, an outer PID
  namespace), still gets `ESTALE`, which loses nothing.
- **Cost,** not measured: two reads of `/proc`, only in that conflict.
- **Tests:** `test_ftruncate_to_the_known_length_removes_the_append_of_another_host` failed for the hidden call.
  `test_failed_write_in_a_hidden_system_call_keeps_the_append_of_another_host` checks the other side.
  `test_ftruncate_to_the_known_length_succeeds_after_the_append_of_another_host` is the expected failure.
- **Since [the page cache](../page-cache.md):** The flags of the descriptor decide, for every caller.
