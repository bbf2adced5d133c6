# The dashboard stayed green while a file was unreadable

- **Found by:** a model that tested the dashboard in Chromium.
- **Symptom:** That lasted for 10 minutes.
- **Cause:** A check could count peers that no crawl had seen, so their next loss went unnoticed.
- **Fix:** A check is outdated while a counted holder is not online.
- **Cost:** None known.
- **Test:** `test_file_is_checked_again_if_its_holders_answered_only_between_two_crawls`.
