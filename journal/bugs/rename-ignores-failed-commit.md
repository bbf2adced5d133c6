# `rename` and an unlock succeeded after the failed commit of a mapping

- **Found by:** a model that tested [the fix for failed writebacks](rename-ignores-failed-writeback.md).
- **Symptom:** A child's `exec` closed an inherited descriptor during an outage. The later `rename` replaced the saved file by zeros, and no
  call failed.
- **Cause:** Only a failed writeback recorded an error for the rename and the unlock.
- **Fix:** A failed commit records it too.
- **Cost:** That of the same fix.
- **Test:** `test_failed_commit_of_a_mapping_fails_its_publication`.
