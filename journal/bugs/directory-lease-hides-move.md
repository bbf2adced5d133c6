# A lookup under a lease hid the move of a directory

- **Found by** a model that tested [the alias for a moved directory](moved-directory-keeps-old-parent.md), before its release.
- **Symptom:** Beside unrelated renames, 8 of 1,071 renames of a moved directory to another parent got `ESTALE`.
- **Cause:** Another thread's lookup, usually the watchdog's, had taken the 20 ms lease on the new name, although the kernel had discarded its reply. A lookup under that lease skipped the check for a marked directory, so the restarted `rename` got no alias.
- **Fix:** Every lookup makes that check, and the mark precedes the change of the inode table.
- **Cost:** None known; not measured.
- **Test:** `test_moved_directory_can_be_renamed_just_after_a_lookup_by_another_thread`.
