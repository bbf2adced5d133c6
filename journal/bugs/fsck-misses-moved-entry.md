# `fsck` missed an entry that moved within its tree

- **Found by:** It was a known issue of release 0.3.0.
- **Symptom:** A directory of 1,000 files moved behind the listing, and `fsck` exited 0 after 39,000 of 40,000 files.
- **Cause:** The cursor of a listing is a path.
- **Fix:** After a listing of several pages, `fsck` lists the entries that the index records as renamed meanwhile, until no directory was. It counts each node once. Without retention there are no records, so it lists the tree once more if anything was renamed or removed.
- **Cost:** A set of the listed node IDs in memory, and three queries for a tree of several pages. It fails if directories are renamed in each of 32 rounds.
- **Test:** `test_move_across_the_listing_hides_and_repeats_no_file` failed before.

## Independent test

- **A regression:** a model ran `fsck` over a round trip of 30 ms, beside a job that published 20 directories a second by a rename. It took 5.6 s instead of 1.1 s, or exited 4 without totals.
  Each round listed the new directories, and meanwhile more were renamed.
- **Fix:** a directory that was created after the start is not listed, because each older entry in it has a rename of its own. The same runs took 1.2 s.
  `test_rename_of_a_new_directory_adds_only_the_older_entries_in_it` failed before. Constant renames of older directories still end in that error.
- **Held:** beside about 3 moves a second into new directories, each of 35 runs counted the 4,000 files, and each `checksum -r` that lacked a file exited 1. No run beside `purge` reported a lost version.
