# Peers of one site behind a path MTU black hole kept each other counted

- **Found by:** a model that checked histories and tried to break [the first fix](mtu-black-hole-still-counts.md).
- **Symptom:** 3 of 9 peers shared a tunnel that dropped large packets. No repair started, and a read outside the site failed once the third holder was off.
- **Cause:** Any neighbor's successful dial restarted the 2 minutes for which failed exchanges are ignored, and the site's own peers succeeded.
- **Fix:** A success restarts them only if it cancels the last of up to 5 recent failures.
- **Attempts:** On paper, a vote after each failure would multiply the handshakes of a peer that is already overloaded.
- **Cost:** An overloaded peer is now detached if most of its handshakes fail for 2 minutes; before, all had to. Not measured.
- **Test:** `site_whose_handshakes_succeed_only_among_its_own_peers_becomes_unreachable` failed before.
