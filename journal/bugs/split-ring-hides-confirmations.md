# In a split ring, `cp`, `restore` and `fsck` counted the copies of one part

- **Found by** a model that tested the core; `fsck` by a search for the same mistake. 9e1822f has the bug too.
- **Symptom:** 14 peers were split 7 to 7, and the client reached all. `cat` read 24 of 24 files, but `cp` and `restore` refused 14 to 21 for a lack of copies.
- **Cause:** only a reader's repeated lookup asked every seed.
- **Fix:** the confirmation before a commit uses the same lookup, with its round as the retry count. `fsck` counts a segment below 3 copies again with every seed.
- **Cost:** `fsck` sends about twice the requests for such a segment, and waits 250 ms longer if a seed is off; not measured.
- **Tests:** `copies_in_both_parts_of_a_split_ring_are_confirmed` and `fsck_counts_the_copies_in_both_parts_of_a_split_ring` (4 of 4 runs) failed before.
