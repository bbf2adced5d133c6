# Moves after growth on one core take over 15 minutes (open)

- **Found by:** a model that repeated recorded bugs.
- **Symptom:** 9 peers with 1,500 small files grow to 120, all on one core. After 760 s the first peers still had 4,448 of their 9,000 copies, and
  412 files had a [surplus](growth-on-one-core-makes-surplus.md). Both counts were falling.
- **Cause (reasoned):** each drop needs a guest's turn on the core, and the replies of its witnesses within 10 s.
- **Fix:** None. With longer leases, 4,101 copies remained. A longer wait for witnesses was not tried: a marked copy neither counts nor serves reads meanwhile,
  and the 10 s also bound how long before a deletion a witness can have failed, which the simulator checks.
- **Test:** `guest_whose_witnesses_reply_after_the_timeout_moves_within_15_minutes`, expected to fail. It models the late replies, not the CPU time.
