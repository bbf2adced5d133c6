# A path below a directory that was swapped into place got `ESTALE`

- **Found by** a model that tested the mount. [The alias for a moved directory](moved-directory-keeps-old-parent.md) caused it, before its release.
- **Symptom:** After another host had run `mv current old; mv staging/1 current`, `cat current/s/f` waited for 1 s, and 6 of 20 calls by two readers failed.
- **Cause:** The kernel revalidates its entry of the old `current`, drops it, and repeats the lookup. The mount took the repeat for a restarted `rename`. It waited
  for the watchdog, whose lookup of that name waited for this one, and then returned an alias, below which every lookup fails.
- **Fix:** A repeated lookup gets the directory itself, without a wait, if `/proc` shows a call other than a rename, or if it is the first repeat for a name that
  another inode had. That also covers a rename below the directory, and callers that the daemon may not trace.
- **Failed attempt:** Forgetting that name once the watchdog had moved the entry. A slower thread's revalidation was still in progress, and its alias replaced the good entry.
- **Cost:** Callers without a thread ID share their lookups, so none of their repeats gets an alias. If their first use of a moved directory is its `rename` to
  another parent by bare names, that can get `ESTALE`, as in 9e1822f. A tester saw that in 7 of 10 cases. Opens [beside other changes](unrelated-rename-fails-open.md) fail more often after a swap.
- **Test:** `test_directory_that_another_client_has_swapped_into_place_is_usable` failed for `open` and for the rename below.
