# A minority of wrong clocks set the time after an election (partly fixed)

- **Found by:** a model that checked histories. 9e1822f follows the leader's clock alone.
- **Symptom:** 2 of 5 clocks were 3 hours off. When the leader and another right peer paused, the time stepped, and `undelete -r` restored
  12 of 20 files. Before the finalization, `restore` chose the wrong version.
- **Cause:** A new leader has no reading of the failed voters, so it took the median of three.
- **Fix:** A reading within 2 minutes of the log's time prevails if the missing readings could make it the median.
- **Open:** After a longer idle time the log supports no reading. One right clock beside two that are ahead then looks like one that is
  behind beside two right ones, and the second case is the likelier.
- **Attempts:** On paper, counting each missing voter as the log's time would leave the time hours behind with a single wrong clock.
- **Cost:** None measured.
- **Test:** `two_wrong_clocks_of_five_do_not_step_the_time_while_two_right_ones_are_off` failed before.
  `two_wrong_clocks_of_five_do_not_step_the_time_of_an_idle_group` is the expected failure.
