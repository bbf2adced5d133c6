# On full index disks, one refused write blocked `rm` and `ls` on its mount

- **Found by** a model that tested a Debian 12 workstation.
- **Symptom:** they got `EIO` after `--timeout`.
- **Cause:** the refusal was unavailable, so the commit was queued, and every change waits for the queue.
- **Fix:** the client reports that refusal as `NoSpace`, so the mount returns `ENOSPC` and keeps a recovery file.
- **Cost:** the client knows the refusal by its text, because a client of 0.3.0 could not decode a new error. It still comes after `--timeout`.
- **Test:** `test_full_disks_allow_a_large_removal_and_then_refuse_growth`.
