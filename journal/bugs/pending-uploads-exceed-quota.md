# Pending uploads can exceed a quota (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A modified client stores 64 KiB for each pending upload in a volume at its quota.
- **Cause:** The first block of an upload is not charged.
- **Fix:** None, and none was attempted.
- **Test:** `holder_refuses_every_upload_to_a_volume_at_its_quota` is the expected failure.
