# A repeated multipart completion was acknowledged without copies

- **Found by:** a model that checked recorded requests against the promises.
- **Symptom:** The holders of a part died while the index stalled the completion. The first request got 500. The SDK repeated it and got 200, although no
  copy was live.
- **Cause:** The endpoint recognized a repeat by the object's version and ETag, and acknowledged it without a confirmation.
- **Fix:** It confirms 3 live copies of each chunk, and otherwise answers 500, since the object is visible. Other repeated S3 writes upload or confirm again,
  and `put -r` confirms a file that it skips.
- **Cost:** A repeat calls the holders, for up to 3 s (reasoned).
- **Test:** `test_repeated_completion_is_not_acknowledged_without_copies`.
