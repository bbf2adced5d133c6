# A chunk file that was truncated within its trailer kept counting

- **Found by** a model that tested the operator's tools.
- **Symptom:** 2 of 3 copies lost their last 16 bytes. 330 s later `fsck` counted 3 copies and `cp` was acknowledged, with one readable copy.
- **Cause:** the check without a read accepted any file that was longer than its data, although every read needs the whole trailer.
- **Fix:** it computes the exact size. For any other size it reads the trailer, so that a later format is not deleted as corrupt.
- **Cost (reasoned):** each check encodes and hashes a trailer of 2 KiB in memory.
- **Test:** `file_that_ends_within_its_trailer_or_after_it_fails_the_check`.
