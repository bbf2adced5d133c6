# A volume that was newer than the export of the root was never listed again

- **Found by:** A model that tested the operator's tools.
- **How it showed:** After both imports the volume worked by name. `ls /` omitted it, and `fsck` exited 0 beside its unreadable file.
- **Cause:** Only `volume create` of a new group registered a volume.
- **Fix:** One function records a running volume and its users. An import, a forced recovery, its confirmation and `volume create` call it, and for `/` it covers
  every group that a live peer hosts. It replaces the record of a deleted predecessor only after the confirmation, because that reclaims chunks. `fsck` also checks
  volumes that are not listed, as after a restore of the root's voters from images. A volume that was deleted since the export is still listed.
- **Cost:** An administrator's `fsck` of all volumes crawls the ring.
- **Test:** `volume_that_is_newer_than_the_export_of_the_root_is_listed_after_either_import`, `fsck_checks_a_volume_that_the_root_index_lacks_and_a_creation_lists_it`.
