# A hung deletion on one peer blocked `retire` of others

- **Found by** a model that tested suspected faults on real processes.
- **Symptom:** `retire` of a healthy peer still waited after 920 s, while one disk of another peer hung during a reclaim.
- **Cause:** the deletion never returned, so that peer's drop flag stayed, and no other holder moves beside one.
- **Fix:** a deletion ends when its disk is withdrawn, and counts toward the detection of a hung disk. Neighbors ignore a drop flag once the chunks of its record have been the same for 60 s. Witnesses, not the flag, make a drop safe.
- **Cost:** none measured.
- **Tests:** `hung_deletion_of_one_holder_does_not_block_the_retirement_of_another`, `writes_and_deletions_end_when_their_hung_disk_is_withdrawn`.
