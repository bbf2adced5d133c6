# `fsck` and `volume list` did not say that an index refuses writes

- **Found by:** a model that tested the dashboard.
- **Symptom:** With one peer of 3 off, both looked healthy while every write failed.
- **Cause:** They only read.
- **Fix:** They send each index an oversized upload request. A leader rejects that only after it has found enough voters with disk space, so
  any other result is the refusal that a write would get. It never enters the log, needs no grant, and works with release 0.1.0.
- **Considered:** Counting the voters that answer misses full disks and cut links. The exit code stays, because scripts read 4 as lost data.
- **Cost:** One call for each index, and 3 s for each 128 that refuse.
- **Test:** `test_command_reports_an_index_that_refuses_writes`.
- **Dashboard:** A model found it green while a cut link stopped all writes, because it counted the voters that answered its crawl. It now sends the same
  request to each index, once a second (`test_dashboard_reports_refused_writes_behind_a_cut_link`).
