# Two concurrent bootstraps blocked the founding

- **Found by:** A model that tested fencing.
- **How it showed:** Both exited 4, and so did every repeat. Without its genesis record, `bootstrap` could also found a second index.
- **Cause:** A reservation excluded no other, so the founders split between two records.
- **Fix:** A reservation of the root group is a lease of 15 s, which clients take in the order of the peers. `bootstrap` founds nothing once
  a peer has a feature level above 1.
- **What failed:** Deriving the root group's ID from the cluster was rejected: an empty second group could then erase the first.
- **Cost:** Reasoned: one round trip and fsync for each founder in sequence, and up to 15 s after an interrupted `bootstrap`.
- **Test:** `reservation_of_the_root_group_excludes_another_for_a_while`, `bootstrap_without_its_genesis_record_founds_no_second_index`.
  At feature level 1 nothing shows that a root index exists: `test_bootstrap_without_its_genesis_record_founds_no_second_index_at_level_1` is expected to fail.
