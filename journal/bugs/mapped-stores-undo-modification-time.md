# The writeback of a mapping undoes a later `utime`

- **Found by:** a model that tested the mount, with release 0.3.0.
- **Symptom:** A program stores into a mapping, sets the modification time, and unmaps the file. It gets the present time; on a local file system it keeps the one that was set.
- **Cause:** `set_attributes` does not write the modified pages back first, so their writeback counts as a later change.
- **Fix:** See [its record](mapped-stores-undo-utime.md).
- **Test:** `test_modification_time_outlasts_earlier_stores_into_a_mapping` failed before.
