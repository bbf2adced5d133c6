# One unavailable volume delayed the S3 uploads to all others

- **Found by:** one of two models that tested the clients and followed leads.
- **Symptom:** 32 uploads to a volume without a quorum delayed 5 bytes to another volume by 16 s, and failed after up to 3 timeouts.
- **Cause:** They took the shared window before the index had answered, and the wait for it had no timeout.
- **Fix:** An upload that waits for its index gets no part of the window's second half. The wait ends after a timeout in which no holder
  receives a byte.
- **Cost:** With a busy window, an upload's first chunk waits for its blob ID.
- **Test:** `test_uploads_without_a_quorum_do_not_wait_for_each_other`.
