# Date conditions took two contents of one second for one

- **Found by:** a model that fixed [`LastModified`](last-modified-misses-changes.md).
- **Symptom:** `If-Modified-Since` gave 304, and `If-Unmodified-Since` held, for the date of a content that was moved away or not retained.
- **Cause:** An HTTP date has whole seconds, and only a retained version at the key showed the earlier content.
- **Fix:** From feature level 2, the index records a name that loses a content in the second in which it got it. The record stays only if
  another entry takes the name. A listing of versions reports the records along the path, and such a date then matches no content.
- **Considered:** Rounding the date up would refuse every condition in the second of a write. Delaying reads to the end of that second would
  add half a second to each upload of rclone. A mark in the metadata would be copied with it.
- **Cost:** A few more records are read and written for each rename, removal and replacement (reasoned). If a directory is exchanged in the
  second of any other write to its volume, the date of the exchange matches no content below it.
- **Test:** `test_date_of_two_contents_in_one_second_matches_neither`, and `previous_contents.rs` of the state machine.
