# A claimant on a slow link delayed a repair (partly open)

- **Found by:** a model that tested [the fix for slow links](repair-collapses-on-slow-link.md).
- **Symptom:** One peer on a slow downlink kept a repair from an idle fast peer.
- **Cause:** The slow pull renewed its claim.
- **Fix:** A pull that is slow and has several sources renews no claim. The repair of a last copy is still slow if both of its
  claimants are: each sees the other's requests at the source, which looks the same as a slow link at the source. Letting such claims
  expire is what made [repair collapse](repair-collapses-on-slow-link.md) behind a slow source, which is the likelier case.
- **Cost:** Another peer can fetch what the slow one has begun (reasoned).
- **Test:** `pull_that_is_slow_at_every_source_renews_no_claim`. Expected to fail: `fast_peer_takes_over_a_last_copy_from_two_slow_claimants`.
