# One old disk revived a deleted volume

- **Found by:** A model that tested the index.
- **How it showed:** The volume listed deleted files, and acknowledged writes that were freed 10 minutes later.
- **Cause:** A peer that had freed the group answered like an empty disk, so one restored voter had a quorum.
- **Fix:** Such a reply counts only after a linearizable read of the root group, which starts after that incarnation first reported, has
  found no deletion. Tombstones would miss earlier deletions and later wipes.
- **What failed:** Requiring the read for every peer blocked a volume whose root group had lost three disks. A peer that lacks the root
  group too has not caught up, and now counts without it.
- **Cost:** Reasoned: one query of the root group in a recovery that needs a peer without a log.
- **Test:** `old_disk_does_not_revive_a_deleted_volume`, `restored_voter_does_not_revive_a_deleted_volume`.
