# A claimant on a slow link delayed a repair (partly open)

- **Found by:** a model that tested [the fix for slow links](repair-collapses-on-slow-link.md).
- **Symptom:** One peer on a slow downlink kept a repair from an idle fast peer.
- **Cause:** The slow pull renewed its claim.
- **Fix:** A pull that is slow and has several sources renews no claim. The repair of a last copy is still slow if both of its
  claimants are.
- **Test:** `pull_that_is_slow_at_every_source_renews_no_claim`. The open case has no test.
