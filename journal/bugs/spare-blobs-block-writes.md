# The spare blobs of exited workers blocked all writes to a volume

- **Found by:** A model that tested the limits.
- **How it showed:** 1,100 Python workers each left 255 spares. At 262,144 pending uploads another user's `put -r` failed.
- **Cause:** Every request got all the blobs that it asked for, until one credential had the whole limit.
- **Fix:** From level 4 a credential's own pending uploads count twice against the limit, so it never has more than remain for others. A request gets at most a
  512th of what remains, so spares stop before the limit and a client that uses its blob always gets one.
- **Cost:** One counter for each credential with pending uploads. Near the limit, small files need two log entries each.
- **Test:** `spare_blobs_of_one_credential_leave_pending_uploads_for_itself_and_others`.
