# Pending uploads could exceed a quota (partly open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A modified client stored 64 KiB for each pending upload in a volume at its quota.
- **Cause:** The first block of an upload is not charged, which saves a small write one call.
- **Fix:** From feature level 2, a capability permits that block only while the volume has room for it in every pending upload. Otherwise the client
  reserves it, as for a longer file.
- **Failed attempt:** The same rule without retention refused to replace a file of 1,000 bytes by 10 bytes at the quota. A reservation names no path, so
  it cannot count what the commit frees. Those volumes keep the free block.
- **Remains:** The chunks of abandoned uploads are not charged until their reclaim, because no holder reports that to the index.
- **Cost:** One more call for a small write near the quota (reasoned).
- **Test:** `holder_refuses_every_upload_to_a_volume_at_its_quota`. `holder_refuses_every_upload_to_a_volume_at_its_quota_without_retention` is the expected failure.
