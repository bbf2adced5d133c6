# A restarted watchdog ran a task twice, and emptied a saved file

- **Found by:** a model that tested the mount's fixes. The [fix for truncating opens](truncating-open-shows-zeros.md) caused it.
- **Symptom:** In 12 of 100 kills of the watchdog beside `O_TRUNC` opens, a file was empty after a successful `fsync` and `close`. In 5 of 855
  kills, the bytes of a read into a mapping overwrote a later store; the same cause is inferred.
- **Cause:** An unread task stayed in the socket, and the daemon also sent it again. The second `ftruncate` got an ordinary handle.
- **Fix:** A task names the generation of its watchdog, and a successor ignores it. The truncation is never repeated.
- **Cost:** An `open` during a restart truncates without the kernel's lock, so a concurrent cached read can get `ESTALE`.
- **Tests:** `test_restart_does_not_repeat_a_truncation` and `test_restart_does_not_repeat_a_store` failed before.
