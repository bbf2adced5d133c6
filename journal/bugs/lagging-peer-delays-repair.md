# A peer with late timers repaired one small file in 8 s

- **Found by:** a model that tested the core under faults.
- **Symptom:** the only possible receiver ran at niceness 19 beside busy loops. After 15 minutes, 132 and 164 of about 250 files still had 2 copies.
  0.1.0 needed 30 s.
- **Cause:** a regression of 531511f. The throttle assumed that repair causes the lag, and started one segment for each delay, for as long as the lag lasted.
- **Fix:** the starts in each turn double every 20 s while turns follow each other, up to 256. From 16 on, the backlog has its usual limit. A peer
  reconsiders a segment that it has declined after 6 s.
- **Result:** that repair took 151 s, in one run.
- **Cost:** a repair that does cause the lag is throttled only for its first two minutes. With 120 peers on one core, 511 of 5,944 chunks then ended
  with 4 to 6 copies at a target of 3; 124 had 4 or 5 before the failure.
- **Test:** `only_possible_receiver_repairs_thousands_of_segments_in_time_although_its_timers_are_late`.
