# The reading of a corrected clock could move the time of commands

- **Found by:** seed 108 of the random clock test, which a model ran.
- **Symptom:** One clock was corrected and another went wrong within one heartbeat. The time jumped by months and returned, which
  misorders versions at feature level 1.
- **Cause:** The median used each voter's last reading, whatever its age.
- **Fix:** A step of over 10 s takes effect only if the responses to a new round of heartbeats confirm it. Writes wait for that
  round.
- **Attempts:** A wait in the test hid it, and a reviewing model rejected that.
- **Cost:** One more round trip for the first write after such a step, or after an election in a group that has logged nothing for
  10 s. Not timed.
- **Test:** `reading_of_a_corrected_clock_does_not_join_another_wrong_one` failed before.
