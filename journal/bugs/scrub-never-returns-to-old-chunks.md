# The scrub never returned to old chunks while a volume got new ones

- **Found by** a model that tested [the fix of the scrub period](scrub-ignores-downtime.md). 9e1822f has the bug too.
- **Symptom:** A job replaced a small file 20 times a second, without retention. After 4 periods of 20 s, 20 of 20 corrupt copies of an older file still counted.
  Without the job, none did after one period.
- **Cause:** The cursor went up through the chunk IDs at the rate of one store per period, and new blobs have higher IDs. A volume that got chunks
  faster than that kept the cursor for good.
- **Fix:** The cursor goes down, so new blobs are behind it. The same run then found all 20 in half a period.
- **Considered:** An end for each pass would have to be stored for each volume, and a new chunk could wait two periods.
- **Cost:** The change of direction could leave a chunk unchecked for two periods. So a peer that finds only the cursor of 0.1.0 runs one pass at once, at 16 MB/s
  and idle priority: 1.7 hours for 100 GB (reasoned).
- **Test:** `scrub_returns_to_an_old_chunk_although_each_step_sees_a_new_one` fails with the ascending order.
