# One peer's hung disk stopped the repair of other peers' chunks

- **Found by** a model that tested the data path.
- **Symptom:** one of a peer's two disks hung while clients wrote. Up to 136 of 320 chunks stayed at 2 copies beside four idle peers, in one run for 920 s.
- **Cause:** the hung pulls kept their slots after the disk's withdrawal, and every upload to the other disk renewed all claims of the peer.
- **Fix:** the pulls of a withdrawn disk fail. Only a completed pull renews the claims of pulls, and a claim stops delaying a repair once its own segment has gained no chunk for 3 minutes. See [claim-expiry.md](../claim-expiry.md).
- **Cost:** a neighbor keeps one time for each record with a claim.
- **Tests:** `uploads_to_a_peer_do_not_renew_its_hung_pulls`, `pulls_of_other_segments_do_not_renew_a_hung_repair_without_end`, `writes_and_deletions_end_when_their_hung_disk_is_withdrawn`.
