# A mapping in an unavailable volume fails changes in other volumes

- **Found by** a model that reviewed the changes to the mount. Release 0.3.0 does not have it.
- **Symptom:** a job had stored into a mapping without a descriptor, and the index of its volume lost its majority. `mkdir` in a healthy volume got `EIO`.
- **Cause:** each change first commits such stores, and failed if their index did not answer, whatever its own volume.
- **Fix:** like a queued commit, those stores fail only the changes in their volume, and `sync MOUNTPOINT`.
- **Cost:** in such an outage a marker in another volume can precede the stores. Each change there still waits one `--timeout` for each such mapping,
  because a shorter wait would let a marker pass whenever the index is slow.
- **Test:** `test_mapping_in_an_unavailable_volume_fails_no_change_in_another`.
