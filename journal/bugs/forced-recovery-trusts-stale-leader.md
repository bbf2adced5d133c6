# A forced recovery reported a quorum that was just lost

- **Found by:** A model that tested the clients.
- **How it showed:** Within 0.1 s of the loss of 3 of 5 voters, `volume recover --force` said that the index has a quorum, and exited 0. A later
  repeat worked.
- **Cause:** A leader answers from its role. It steps down only 2 s after an unanswered heartbeat, and an idle one sends those every 3 s. A follower
  trusts a dead leader in the same way, and so does a proposer that polls either.
- **Fix:** The client accepts that answer only after a linearizable read has succeeded, and otherwise asks again. That covers all three, and
  peers of release 0.1.0.
- **Cost:** One read. Reasoned: with a quorum that needs over 3 s for each read, the command exits 4 instead of 0.
- **Test:** `recovery_is_forced_directly_after_the_loss_of_the_quorum`, on real peers.
