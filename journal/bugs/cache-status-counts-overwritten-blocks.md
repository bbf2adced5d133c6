# `cache status` counted overwritten blocks as cached

- **Found by:** A model that tested the cache.
- **How it showed:** After an edit of 8 MiB in a cached file of 20 MiB, it reported 20 MiB, and the next read fetched 8.
- **Cause:** It summed whole blobs, and capped that at the size of the file.
- **Fix:** For an edited file the request has the ranges of its slices, and the cache counts only those.
- **Cost:** One new request. For an edited file the command fails until the host's peer is upgraded, which precedes the clients.
- **Test:** `status_counts_no_block_that_an_edit_has_overwritten`.
