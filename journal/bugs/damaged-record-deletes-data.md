# One corrupt bit in the record of a queued commit deleted its data

- **Found by** a model that tested a Debian 12 workstation.
- **Symptom:** the next mount logged nothing, and `recovery list` was empty.
- **Cause:** a damaged record counted as the zeros of a draft without a checkpoint, whose files were removed.
- **Fix:** no data file with bytes is removed without a commit or a discard. Without a description it becomes a `.partial` recovery file; with a damaged status
  it may be applied. A draft whose recovery file cannot be saved keeps its spool files.
- **Cost:** none.
- **Test:** `test_damaged_record_of_a_queued_commit_gives_a_recovery_file`.
