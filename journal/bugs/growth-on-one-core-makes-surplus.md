# Growth on one core makes surplus copies (open)

- **Found by:** a model that repeated recorded bugs.
- **Symptom:** 9 peers with 1,500 small files grow to 120, all on one core. After 3 minutes, 510 files had 7 to 9 copies, and the first peers had
  moved none of theirs. No read failed. An earlier run had not settled after 14 minutes.
- **Cause (reasoned):** the first peers are guests of every swarm, and have under 1% of the core each for over 100 subscribers. A swarm that has
  heard from only one or two of them repairs the segment, which explains the maximum of 6 plus 3.
- **Fix:** None. A member cannot know of a guest that has not registered, and waiting for one would delay real repairs.
- **Test:** `guests_that_register_late_cause_no_surplus`, expected to fail.
