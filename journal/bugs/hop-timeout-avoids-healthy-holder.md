# A healthy holder can be avoided for 60 s (open)

- **Found by:** a model that worked on the [upload chain](../upload-chain.md).
- **Symptom:** It follows a grown hop timeout. It was never measured.
- **Cause:** See that entry.
- **Fix:** None was attempted, and it was not rechecked.
- **Test:** None.
