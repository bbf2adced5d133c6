# `fsck` missed an entry that moved within its tree

- **Found by:** It was a known issue of release 0.3.0.
- **Symptom:** A directory of 1,000 files moved behind the listing, and `fsck` exited 0 after 39,000 of 40,000 files.
- **Cause:** The cursor of a listing is a path.
- **Fix:** After a listing of several pages, `fsck` lists the entries that the index records as renamed meanwhile, until no directory was. It counts each node once. Without retention there are no records, so it lists the tree once more if anything was renamed or removed.
- **Cost:** A set of the listed node IDs in memory, and three queries for a tree of several pages. It fails if directories are renamed in each of 32 rounds.
- **Test:** `test_move_across_the_listing_hides_and_repeats_no_file` failed before.
