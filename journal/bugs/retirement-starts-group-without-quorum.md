# `retire` starts a group without a quorum, and waits for it (open)

- **Found by** a model that tested `retire`. It is a regression from [a fix for a loss](abandoned-group-accepts-writes.md), which is worse.
- **Symptom:** `volume create` was killed, and 3 of its 4 founders were restored from older copies. `retire` of the fourth had not returned after 90 s. So had that of a healthy founder, after 80 s, when the disk of another of 3 had failed. Nothing is lost.
- **Cause:** `complete_creations_of` checks that the founders answer, not that they have their reservations and working disks. The group then cannot add a voter.
- **Attempts:** A check of the reservations was begun, and never ran. It needs a new request: `Reserve` would make a restored founder count as one that has lost nothing. `volume recover NAME --force` ends the wait.
- **Test:** `retirement_ends_although_the_other_founders_have_lost_their_reservations`, expected to fail.
