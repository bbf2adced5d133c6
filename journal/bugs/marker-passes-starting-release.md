# On Linux 6.1, a marker preceded the stores of a job that had exited

- **Found by** a model that tested a Debian 12 workstation.
- **Symptom:** in 6% of the runs another host read zeros.
- **Cause:** 6.1 queues the release only after the last writeback's reply, so the change saw neither. A release also removed its handle before it registered
  itself.
- **Fix:** the change [commits those stores itself](marker-precedes-forked-worker.md), and a release registers first. With only the former, 14 of 137 markers
  still came early.
- **Cost:** none beyond that.
- **Test:** `test_markers_follow_the_stores_of_many_short_jobs`, which fails only by chance, on such a kernel. It passed its one run without the fix.
