# `O_EXCL` succeeded on two live mounts

- **Found by:** a model that checked histories.
- **Symptom:** After an outage of 60 s, or an election between clocks that differ, a second mount got the name that a live mount
  had reserved.
- **Cause:** One command could advance the index clock by 120 s, and a reservation lasts 60 s.
- **Fix:** The median clock and the elapsed time of level 2 remove both steps. For those that remain, at level 1 or when all
  clocks step, the leader refuses a request that would take a timed-out name until it has accepted writes for up to 20 s. A new
  leader does so too.
- **Cost:** After an election, a dead mount's name is free up to 20 s later. Each exclusive creation costs the leader one lookup
  during that time.
- **Test:** `owner_renews_its_name_after_an_outage_or_a_step_before_another_client_takes_it` failed before.
