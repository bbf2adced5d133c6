# Concurrent `retire` commands all passed their check

- **Found by:** a model that tested the clients' fixes.
- **Symptom:** Two commands in a cluster of 4 kept running, and `put` exited 4.
- **Cause:** Each [counted the other peers](retire-leaves-two-peers.md) only before its own began to retire.
- **Fix:** Each repeats the count afterwards, and cancels below 3.
- **Cost:** One more count of the peers, and concurrent commands can all fail (reasoned).
- **Test:** `concurrent_retirements_leave_three_peers`.
