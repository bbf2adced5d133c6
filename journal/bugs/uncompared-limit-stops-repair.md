# Repair from a storage peer stopped after 1,024 chunks that the index could not confirm

- **Found by** a model that tested the data path.
- **Symptom:** three running uploads, a partition without the index, or one volume without an index left thousands of chunks below 3 copies, also in healthy volumes. The uploads then failed.
- **Cause:** the limit on false chunks counted every pull from a source, whatever its length, its volume and its other holders.
- **Fix:** only chunks with a single holder count, because a false chunk reaches a second holder only through that limit. They count by their length, for each volume, and four times the limit for all volumes.
- **Cost:** a lying storage peer can make a neighbor store four times as much as before, and the copies of those chunks do not count. Last copies on one storage peer beyond the limit, at least 4 GiB for each receiver, still wait for the index.
- **Tests:** `chunks_with_two_holders_are_repaired_without_the_index`, `small_last_copies_count_by_their_length`, `uncompared_chunks_of_one_volume_stop_no_repair_of_another`, `invented_volumes_raise_the_limit_only_fourfold`.
