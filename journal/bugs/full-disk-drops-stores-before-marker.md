# A full cache disk dropped a mapping's stores, and the job's marker appeared

- **Found by** a model that tested the mount.
- **Symptom:** the job and its `mkdir done` exited 0, and the output was zeros.
- **Cause:** the refused writeback ended the draft, and only the failed commit of a release made a marker fail.
- **Fix:** every failure passes [one function](../failed-drafts.md), and marks the handles that have not reported it. The release, or a change that finds no
  descriptor left, fails the marker.
- **Cost:** none. The stores that the disk has refused are still lost, but no longer silently.
- **Test:** `test_marker_fails_if_a_full_disk_has_refused_the_stores`.
