# `check` calls a file identical whose copies are all corrupt (open)

- **Found by** a model that tested the writes.
- **Symptom:** after a bit was flipped in the stored chunks, `check` and `put -r` counted the file as identical.
- **Cause:** the holders compare the hashes in their trailers, and read no content. Only a read or the scrub finds the damage.
- **Suggested fix:** one holder re-hashes each chunk, which costs a read of the file from its disks. It was not attempted.
- **Test:** `test_check_fails_if_every_copy_of_a_chunk_is_corrupt`, an expected failure.
