# A forced recovery reports a quorum that was just lost (open)

- **Found by:** A model that tested the clients.
- **How it showed:** Within 0.1 s of the loss of 3 of 5 voters, `volume recover --force` said that the index has a quorum, and exited 0. A later
  repeat worked.
- **Cause:** A leader answers from its role. It steps down only 2 s after an unanswered heartbeat, and an idle one sends those every 3 s.
- **Fix:** None was attempted. The leader would have to confirm a round of heartbeats before it answers.
- **Test:** Expected to fail: `recovery_is_forced_directly_after_the_loss_of_the_quorum`.
