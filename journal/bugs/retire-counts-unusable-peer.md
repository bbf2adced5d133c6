# `retire` counted a peer with a failed or full disk

- **Found by:** a model that tested the operator's tools. It is a gap in [the check for 3 remaining peers](retire-leaves-two-peers.md); 9e1822f has it too.
- **Symptom:** Among 4 peers of which one had such a disk, `retire` of another had not ended after 90 s, and every write was refused.
- **Cause:** The check counted every peer that was not retiring.
- **Fix:** A peer counts only if it is in the ring, accepts uploads and has room for a chunk.
- **Cost:** A cluster whose disks are all above the limit for uploads must get new peers first.
- **Test:** `retire_does_not_count_a_peer_without_space`, `retire_does_not_count_a_peer_with_a_failed_disk`.
