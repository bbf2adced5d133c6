# Cancelled pulls kept their blocks in memory

- **Found by:** a model that measured [the costs of the fixes](../costs-of-fixes.md).
- **Symptom:** 3 s after concurrent uploads, the largest peer had 24 to 32 MiB resident instead of 15 to 17.
- **Cause:** no leak. Since [the fix for slow links](repair-collapses-on-slow-link.md), an interrupted pull keeps its blocks for 2 minutes. Pulls that a late
  upload makes unnecessary did so too. With 16 peers and 8 uploads on 200 Mbit/s, the largest heap had 10 MiB after 3 s and 15 s, and 3 MiB after
  130 s. That of 0.1.0 had 3 MiB throughout.
- **Incomplete fix:** only cancelled fills and moves freed their blocks, which left 20 to 24 MiB. A chunk whose upload has reached fewer than 3 holders
  is pulled as a repair. Among 30 peers, a trace showed up to 165 blocks of cancelled repairs on one peer, and the largest heap had 14.6 MiB against 3.6.
- **Fix:** a cancelled pull keeps its blocks for 2 s, which covers a restart. A failed pull, and one with a slow source, keeps them for 2 minutes.
- **Result:** in `disks`, the largest peer has 16.3 to 16.5 MiB, and that of 0.1.0 14.9 to 16.8.
- **Cost (reasoned):** a pull that resumes later fetches at most one chunk again, from a source that is not slow.
- **Test:** `cancelled_pull_keeps_its_blocks_for_long_only_if_a_source_is_slow`.
