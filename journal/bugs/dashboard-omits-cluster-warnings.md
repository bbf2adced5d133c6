# The dashboard was green although `peers` warned

- **Found by:** A model that looked for regressions.
- **How it showed:** With 3 of 5 index peers left, the page said that every chunk has 3 copies, in green.
- **Cause:** The warnings about the whole cluster were computed in the `peers` command.
- **Fix:** They belong to the crawl, and the page lists them and turns amber. Its headline also names an index outage beside unreadable files.
- **Cost:** None.
- **Test:** `test_warning_of_the_whole_cluster_is_shown_and_is_not_green`.
