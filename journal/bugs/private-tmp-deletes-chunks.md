# The packaged service deletes a storage directory below `/var/tmp` at each stop

- **Found by:** a model that tested the operator's tools.
- **Symptom:** three peers under the packaged unit had `storage-dirs` below `/var/tmp`, where a scratch disk may be mounted, with the documented
  `ReadWritePaths`. No peer warned. After `systemctl stop` and `start` of all three, 30 of a saved file's 62 chunks had no copy (2 of 2 runs lost the file; below `/mnt`, 0 of 1).
- **Cause:** `PrivateTmp=yes` hides the real directory, and the `-` of `ReadWritePaths` ignores that. `Stores::open` creates the directory in the private
  `/var/tmp`, which systemd deletes with the service. By reading, the same applies to `/tmp` and to `data-dir`.
- **Related:** `ProtectHome=yes` makes the documented steps fail for a directory below `/home`. The peer exits with "Permission denied" and is restarted.
- **Fix:** the unit makes `/tmp` and `/var/tmp` inaccessible instead of private, so the start fails there. The clean-up of the system would delete chunks in the real directories too. The changed unit has not run under systemd.
- **Test:** `test_packaged_peer_stores_no_chunk_in_its_private_temporary_directory`. It makes systemd's mount by hand.
