# A write is acknowledged after its holders have failed (partly fixed)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** The write has fewer than 3 live copies at its acknowledgement. With 6 copies, that takes four failures or a partition.
- **Cause:** Holders confirm up to 2 s before the commit is sent, and the commit could then stall for the whole timeout.
- **Fix:** After a commit that took over 1 s, the client asks the holders again. If 3 do not confirm within the timeout, the outcome
  is reported as unknown. A confirmation is now at most 3 s old at the acknowledgement.
- **Second fix:** the holders are asked again whenever the first confirmation began over 250 ms before the commit's reply. So each counted reply is either that
  recent, or was requested after the commit and is at most 2 s old.
- **Rejected:** a confirmation concurrent with every commit. It would pass the expected failure below, whose holders fail at the instant of the commit, but it doubles the calls of every
  write and misses any failure one round trip later. A confirmation after every commit adds a round trip to the 3 of a small file, and shortens the window by under 250 ms.
- **Remains:** No protocol closes the window, because a holder can fail while its last reply is in transit.
- **Cost (reasoned):** one more round trip after a slow commit. In a volume without retention, a slow commit whose version is replaced and
  reclaimed before its client hears of it is reported as unknown.
- **Tests:** `stalled_commit_is_acknowledged_only_if_3_peers_confirm_again`, `holders_that_fail_over_250_ms_before_the_acknowledgement_do_not_count`. Expected to fail:
  `prompt_commit_is_not_acknowledged_if_its_holders_fail_meanwhile`.
