# A full peer with several disks stopped evictions and repair

- **Found by** a model that tested the data path.
- **Symptom:** 15 chunks stayed at 2 copies beside 42 fourth copies, and no peer evicted.
- **Cause:** the peer announced the sum of its disks, whose remainders exceeded one chunk although none could store one. So it neither evicted nor let others count the repair as blocked.
- **Fix:** among several disks, one without space for a whole chunk announces no free space.
- **Cost:** up to one chunk of each disk is not announced.
- **Tests:** `remainders_of_several_disks_are_not_announced_as_free_space`.
