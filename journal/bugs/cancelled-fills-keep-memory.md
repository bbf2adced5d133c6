# Cancelled fills kept their blocks in memory

- **Found by:** a model that measured [the costs of the fixes](../costs-of-fixes.md).
- **Symptom:** 3 s after concurrent uploads, the largest peer had 24 to 32 MiB resident instead of 15 to 17.
- **Cause:** no leak. Since [the fix for slow links](repair-collapses-on-slow-link.md), an interrupted pull keeps its blocks for 2 minutes. Fills that a late
  upload makes unnecessary did so too. With 16 peers and 8 uploads on 200 Mbit/s, the largest heap had 10 MiB after 3 s and 15 s, and 3 MiB after
  130 s. That of 0.1.0 had 3 MiB throughout.
- **Fix:** a cancelled fill or move frees its blocks. Repairs and failed pulls keep theirs.
- **Cost (reasoned):** a fill that restarts at another source fetches at most one chunk again.
- **Test:** `cancelled_pull_keeps_its_blocks_only_for_a_repair`.
