# `retire` in a cluster of 3 never returned, and stopped every upload

- **Found by:** a model that tested S3 and the operator's tools.
- **Symptom:** It printed nothing, and the dashboard was green.
- **Cause:** Nothing checked that the chunks had anywhere to go.
- **Fix:** The command first counts the other peers that are not retiring, and exits 4 below 3. The dashboard is amber while fewer than 3 accept uploads.
- **Cost:** A new peer must start before the old one is retired.
- **Test:** `retire_refuses_to_leave_two_peers`.
- **Later:** It still [counted unusable peers](retire-counts-unusable-peer.md).
