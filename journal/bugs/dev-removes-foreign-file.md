# `dev` removed an existing file `env`

- **Found by:** A model that tested the operator's tools.
- **How it showed:** `dev --directory DIR` deleted `DIR/env` of another program.
- **Cause:** It took each of its own names for a leftover of an earlier run.
- **Fix:** It refuses a directory that has `env`, `peers` or `port` and no cluster. Another model found the same for `env.tmp`, which is refused too.
- **Cost:** None.
- **Test:** `dev_keeps_a_file_that_no_cluster_has_written`.
