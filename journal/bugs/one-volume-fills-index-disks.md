# A writer with a quota of 1 MiB filled the disks of the voters

- **Found by:** A model that tested access control.
- **How it showed:** Copies of a tree of long links took 200 MiB on each voter, and writes to another volume were refused.
- **Cause:** Only blobs were charged, and a full disk refused every volume alike.
- **Fix:** Each voter sums the bytes that a volume's commands have added, with a half-life of a day. Once that is more of the disk than remains, it reports to that group
  that it has space only for removals. Charging records to the quota was rejected: a volume with a quota of terabytes, or none, could still fill the disk.
- **Cost:** One `fstatvfs` for each fsync. A volume can take only about a third to a half of the free space in a day. A voter forgets the sum when it restarts.
- **Test:** `volume_that_fills_the_disks_is_refused_while_others_still_have_space`.
