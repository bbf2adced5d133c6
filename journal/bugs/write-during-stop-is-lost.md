# A write that succeeded while the mount stopped was lost

- **Found by** a model that tested a Debian 12 workstation.
- **Symptom:** the daemon exited 0, and the bytes were nowhere.
- **Cause:** the drafts were listed once, while the session still served writes.
- **Fix:** from the signal on, writes and changes get `EIO`, and a draft that lacks one is not committed. The pages of writable mappings are written back and
  dropped, so a later store gets `SIGBUS`.
- **Cost:** none.
- **Test:** `test_stopping_mount_keeps_or_refuses_each_change`.
