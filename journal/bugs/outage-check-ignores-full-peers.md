# `fsck --only-always-on` exited 0 although no write could succeed

- **Found by:** A model that tested the operator's tools.
- **How it showed:** 3 of 5 always-on peers were full. The check passed, and every `put` failed once the workstations were off.
- **Cause:** It counted only voters and copies.
- **Fix:** It also requires 3 responsive peers that accept uploads in every swarm of the remaining ring, and fails for an index that refuses writes now.
- **Cost:** None.
- **Test:** `fsck_without_zone_fails_if_the_remaining_peers_lack_space_for_a_write`.
