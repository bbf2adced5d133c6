# `put -r` skipped a file that had no live copy

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** After all holders of a file were lost, `put -r` from the intact original printed "1 skipped" and exited 0, and `cat`
  still exited 4.
- **Cause:** It compared the size and hash in the index, and asked no holder.
- **Fix:** It confirms 3 live copies of each chunk of an identical file, with the check that precedes a commit, and uploads the file if that
  takes over 3 s.
- **Cost:** One lookup for each segment of a skipped file, and one call to each holder. A lost file waits 3 s, up to 256 at once (reasoned).
  A repeat of 10,000 files of 1 kB on 12 peers took 3.5 to 3.8 s instead of 1.3 to 2.6 s (3 runs each, on a busy machine).
- **Test:** `repeated_put_stores_a_file_again_whose_copies_are_lost`.
