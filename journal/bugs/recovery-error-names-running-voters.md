# The errors of an index without a quorum named running voters, or none

- **Found by:** a model that tested [a cut link](cut-link-blocks-small-recovery.md), and one that switched 20 of 100 peers off.
- **Symptom:** An error listed up to 8 of 9 voters as "silent or have lost the index", including running ones. Behind the cut link it often named none.
- **Cause:** A report counts for 1 s, but the interval between polls grows to 2 s. A voter that reached all others had none to name.
- **Fix:** The text counts a report for 3 s, and otherwise names the peers with a longer log. The quorum rule is unchanged.
- **Cost:** An error names a voter up to 2 s later (reasoned).
- **Test:** `errors_name_only_the_voters_that_are_off`, `errors_name_the_longest_logs_that_a_cut_link_separates`.
