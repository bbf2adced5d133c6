# An open got the length from before an acknowledged append

- **Found by** a model that tested the mount.
- **Symptom:** beside a `tail -f` or a listing, `SEEK_END` gave the old end, and the write there replaced another host's record.
- **Cause:** the kernel discards a lookup's attributes if another reply has overtaken it, and the reply to an `open` has no length.
- **Fix:** a lookup, `getattr`, `open` or direct read that follows an append first invalidates the kernel's attributes and raises its length. A write
  at an end that has moved unnoticed gets `ESTALE`.
- **Cost:** See [mount-kernel-cache.md](../mount-kernel-cache.md).
- **Tests:** `test_open_during_a_listing_has_the_length_of_the_last_append`, `test_open_beside_a_polling_reader_has_the_length_of_the_last_append`.
