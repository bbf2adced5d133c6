# A live name was taken directly behind a step of the time

- **Found by:** the simulator, in 4 of about 2,100 seeds that a model ran.
- **Symptom:** After most clocks had stepped, a second client took a name 3 s after its renewal.
- **Cause:** The leader looked for timed-out reservations in its applied state, which lacked the step of a command that was only
  proposed.
- **Fix:** While such a command is not applied, any reservation counts as timed out, so the request is refused and repeated.
- **Attempts:** Holding back every request until the step was applied broke the sharing of commits after an election.
- **Cost:** One retry of an exclusive creation of a reserved name, within 20 s of a step or an election.
- **Test:** `name_is_not_taken_behind_a_step_that_is_not_yet_applied` failed before.
