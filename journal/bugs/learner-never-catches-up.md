# A new voter does not catch up beside faster writes (open)

- **Found by:** a model that measured [the replacement of voters](../voter-replacement.md).
- **Symptom:** behind 30 Mbit/s and beside 4,900 writes a second, a learner had not caught up after 400 s.
- **Cause:** nothing ties the rate of writes to a learner's progress.
- **Not built:** the leader could admit half as many entries as the learner's probes show that it applies. But it refuses a write after 1.5 s in its queue, so one slow
  learner would fail the writes of a group with 8 healthy voters. A throttle needs a floor, and must first try another candidate.
- **Test:** `learner_catches_up_beside_writes_at_twice_the_rate_of_its_link` is the expected failure.
