# A minority of wrong clocks set the time after an election (partly fixed)

- **Found by:** a model that checked histories. 9e1822f follows the leader's clock alone.
- **Symptom:** 2 of 5 clocks were 3 hours off. When the leader and another right peer paused, the time stepped, and `undelete -r` restored
  12 of 20 files. Before the finalization, `restore` chose the wrong version.
- **Cause:** A new leader has no reading of the failed voters, so it took the median of three.
- **Fix:** A reading within 2 minutes of the group's time prevails if the missing readings could make it the median. At first only the log
  had that time, which left idle groups open. Heartbeats now carry it, and a follower advances it with its monotonic clock.
- **Open:** After a power cut of over 2 minutes no peer knows the time, and the log supports no reading. Three right clocks beside four
  that are ahead then give the same readings as three that are behind beside four right ones, so no rule is right for both.
- **Attempts:** On paper, counting each missing voter as the log's time would leave the time hours behind with a single wrong clock.
- **Cost:** One more timestamp in each heartbeat; not measured.
- **Test:** `two_wrong_clocks_of_five_do_not_step_the_time_while_two_right_ones_are_off` and
  `two_wrong_clocks_of_five_do_not_step_the_time_of_an_idle_group` failed before.
  `four_wrong_clocks_of_nine_do_not_step_the_time_after_a_power_cut` is the expected failure.
