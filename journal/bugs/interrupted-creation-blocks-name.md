# An interrupted creation blocked its name for good

- **Found by:** A model that followed leads from reading the code.
- **How it showed:** After its founders were retired, `volume create`, `delete` and `recover --force` all failed.
- **Cause:** Each first needed the recorded founders, and a retirement moves groups but no reservations.
- **Fix:** `retire` first completes each creation that names the peer, if all its founders answer. The retirement then moves the group.
- **What failed:** Deleting the record without its group, [in a forced recovery](forced-recovery-deletes-used-volume.md) and then
  [in `volume delete`](abandoned-group-accepts-writes.md). The group may have started, and be only unreachable.
- **Open:** The name stays taken if the founders vanish without `retire`, or if one of them or the root index does not answer at each retirement.
- **Cost:** Reasoned: `retire` lists the volumes, which takes 3 s while the root index is unavailable.
- **Test:** `retirement_of_a_founder_completes_an_interrupted_creation`. Expected to fail, for a volume whose recorded voters are gone: `volume_whose_index_is_lost_can_be_deleted`.
