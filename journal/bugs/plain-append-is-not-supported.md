# An ordinary append got `EOPNOTSUPP`

- **Found by** CI on a busy host, and a model that reproduced it.
- **Symptom:** two mounts append to one file beside `stat` loops. One append in some thousands failed, although no call had `RWF_NOAPPEND`.
- **Cause:** the mount refuses an append whose offset is none of the lengths that the kernel can have, and it remembered only the last 64.
  A trace showed a full set at each refusal: while one update of the kernel's length waits for a core, each moved append adds up to four lengths.
  The update then gave the kernel a length that the set had evicted.
- **Fix:** the set forgets no length until the kernel is known to have the current one. Beyond 64 lengths it keeps the interval that contains them all.
- **Cost:** in that state, `RWF_NOAPPEND` at any offset of the interval is appended instead of refused.
- **Tests:** `every_length_stays_a_possible_end_until_the_kernel_has_the_last_one`, and the unchanged `test_append_across_a_page_boundary_is_not_split_by_another_host`.
