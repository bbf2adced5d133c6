# The dashboard showed health that it had not checked

- **Found by:** A model that tested the dashboard in Chromium.
- **How it showed:** It stayed green for 10 minutes while a file was unreadable, was green while an index refused writes, kept old figures
  after its restart, and named an unreadable file after 91 s, or never, while other indexes were down.
- **Cause:** A check could count peers that no crawl had seen, so their next loss went unnoticed. Nothing counted live voters. The page
  skipped a survey without a result. One loop listed the volumes and checked them in turn.
- **Fix:** A check is outdated while a counted holder is not online. The crawl counts the indexes with fewer than 3 live voters. The page
  clears a survey without a result. Each volume of the last known list has its own task.
- **Considered:** An empty write would test an index directly, but would make every voter fsync every few seconds.
- **Cost:** Up to 8 volumes are checked at once.
- **Test:** `test_file_is_checked_again_if_its_holders_answered_only_between_two_crawls`,
  `test_open_page_drops_its_figures_when_a_restarted_dashboard_has_none`,
  `test_unavailable_indexes_do_not_hide_an_unreadable_file_of_another` and
  `test_page_shows_a_shutdown_and_its_repair_and_renders_markup_as_text`.
