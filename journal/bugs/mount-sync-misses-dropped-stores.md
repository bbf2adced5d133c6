# `sync MOUNTPOINT` succeeded while it dropped a mapping's stores

- **Found by** a model that tested the mount.
- **Symptom:** on a full cache disk it exited 0, and no store outlasted a kill of the daemon.
- **Cause:** a refused writeback ends the draft, so the checkpoint pass skipped that inode.
- **Fix:** each failure counts for the whole mount, and the next such sync reports it, as `syncfs` does on a local disk.
- **Cost:** that sync also fails once for a failure that a `close` has reported.
- **Test:** `test_sync_of_the_mount_point_fails_if_a_full_disk_refuses_the_stores`.
