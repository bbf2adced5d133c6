# A dead mount's lock did not expire while the leader's clock was behind

- **Found by:** a model that checked histories.
- **Symptom:** The waiter still waited after 90 s.
- **Cause:** The index clock stood still until the wall clock passed the last command, and no command was due for lock sessions.
- **Fix:** The time of commands advances at no less than 90% of the monotonic rate, and a step backwards is logged at once. The
  waiter got the lock after 31 s.
- **Attempts:** The first form of the test passed without the fix, because the first tick of a new session was due at once and
  logged the step.
- **Cost:** While the log is ahead, timeouts are 11% longer.
- **Test:** `session_of_a_dead_client_expires_while_the_clocks_are_behind_the_log` failed before.
