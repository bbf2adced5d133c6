# A restored multipart object keeps its ETag but not its parts (open)

- **Found by:** a model that tested the clients' fixes.
- **Symptom:** After `put -r` restored it, the ETag ended in `-2`, and `partNumber=2` got 416. It was seen without a script of its own.
- **Cause:** Not analyzed.
- **Fix:** None was attempted.
- **Test:** None.
