# After a `chmod`, `cp` refused an object with nearly 8 KiB of metadata

- **Found by:** a model that tested the clients' fixes.
- **Symptom:** It happened within 71 bytes of the limit.
- **Cause:** `cp` sent back the key that [keeps the time of the content](chmod-hides-local-edit.md).
- **Fix:** `cp` drops that key.
- **Cost:** None known; not measured.
- **Test:** `test_metadata_at_its_limit_survives_a_copy_and_an_undelete`.
