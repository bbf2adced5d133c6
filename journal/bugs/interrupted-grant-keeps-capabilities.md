# An interrupted `volume grant` left the user's capabilities valid

- **Found by:** A model that reproduced the documented gaps of revocation.
- **How it showed:** The command was killed after its commit. Holders stored 60 chunks of the user's running upload 62 to 77 s later.
- **Cause:** Only the command told the peers, in a second step.
- **Fix:** Each voter compares the grant before and after it applies a command, and adds a reduction to its revocation list, from which it
  spreads. The stored state does not change, so this needs no feature level.
- **Considered:** Sending the removal before the commit would miss the capabilities that are issued in between.
- **Cost:** The limit on recent removals no longer bounds the list, since a voter adds to it without asking.
- **Test:** `holders_refuse_a_removed_grant_whose_command_ended_after_its_commit`.
