# `bootstrap` founded a second root index at feature level 1

- **Found by:** A model that tested upgrades.
- **How it showed:** With the root index unreachable and no `.genesis` file, `bootstrap` founded a new, empty index.
- **Cause:** Only a finalized level above 1 showed that a root index had existed.
- **Fix:** `bootstrap` also founds nothing if a peer of the root's swarm stores a chunk.
- **Cost:** One status call to each of those peers. A cluster of level 1 without any chunk there is still not recognized.
- **Test:** `test_bootstrap_without_its_genesis_record_founds_no_second_index_at_level_1`
