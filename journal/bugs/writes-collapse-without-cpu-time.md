# Writes collapse when their holders lack CPU time (partly fixed)

- **Found by** a model that measured [large peers](../ring-positions.md); those runs failed with "0 live peers confirmed".
- **Symptom:** 3 peers shared a cgroup with 8% of a core, and 12 clients each ran `put -r` of 20 files of 1.1 MB. With 0.3.0, 6 of 12 failed in one run with "no chunk was stored".
  With a debug build that had the new [confirmation](../copy-confirmation.md), 43 of 48 failed in 4 runs, most in the same way. The original message did not recur in this setup.
- **Cause (inferred from the fix):** a writer ends an attempt whose holder is silent, and sends the chunk again. The holder still processes the earlier bytes, so the retries keep it too busy to finish any.
- **Fix:** a writer halves its concurrent attempts, down to 2, whenever one gets under 3 copies because holders are silent or busy. Each stored chunk permits one more.
  Late confirmations also pause its uploads. Then 19 of 48 failed in 4 runs, from 0 to 10 in a run.
- **Remains:** in 18 of those 19, the error named the index, whose voters were the same starved peers. That has no deterministic test.
- **Cost (reasoned):** while a client's attempts fail for one segment, as in a partition, its uploads to other segments have fewer chunks in flight.
- **Test:** `overloaded_holders_get_fewer_concurrent_uploads_until_they_recover`.
