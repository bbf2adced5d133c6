# `put` stored a torn file from a file system with coarse timestamps

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** On an ext4 with 128-byte inodes, a file that was rewritten in the second of its previous change was stored with the
  start of one state and the end of the next.
- **Cause:** The type of the file system decided whether timestamps reveal a change, whatever their resolution.
- **Fix:** A file whose `ctime` is in the current or the previous second, or in the future, is read twice.
- **Cost:** A second read and hash of a file that was written just before.
- **Test:** `test_put_notices_a_change_that_keeps_the_timestamps`.
