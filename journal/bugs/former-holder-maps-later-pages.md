# A former lock holder could map the pages of a later one (partly fixed)

- **Found by:** It was a known issue of release 0.3.0.
- **Symptom:** A descriptor had read one version under a lock. For 9 s after the release of a later holder, its `sendfile` returned the bytes of the next version.
- **Cause:** The descriptors of an inode [share its pages](../page-cache.md#a-lock-holder-beside-an-outdated-descriptor), which stayed until their lease ended.
- **Fix:** The end of the last lock drops them if a readable descriptor is outdated. Pages that are read under a lock, or afterwards without one, can still reach it. Databases are exempt: SQLite locks first, and an idle connection would empty the cache at each transaction.
- **Cost:** The next holder loads those pages again.
- **Test:** `test_former_holder_loses_the_pages_of_a_later_one_at_its_release`. `test_mapping_of_a_former_holder_does_not_follow_a_grant` is the expected failure.
