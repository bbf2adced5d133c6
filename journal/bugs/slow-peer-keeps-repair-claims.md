# A slow peer kept its repair claims beside idle ones

- **Found by** a model that tested the data path.
- **Symptom:** a peer with a `bandwidth-limit` of 210 kB/s left 32 of 120 chunks at 2 copies after 911 s. The other peers needed 5 s.
- **Cause:** a peer claimed 256 chunks whatever its rate, and any stored chunk renewed them.
- **Fix:** after a minute with a backlog, a peer keeps only as many repairs as it pulls in two minutes, also within one segment. It does not while its sources are the cause. See [claim-expiry.md](../claim-expiry.md).
- **Cost:** a slow peer can leave a segment on one more partial holder, which a merge removes later.
- **Tests:** `slow_peer_leaves_its_backlog_to_faster_ones`.
