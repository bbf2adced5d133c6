# A change in an outage gave another job's mapping `SIGBUS`

- **Found by** a model that reviewed the change.
- **Symptom:** the job's half-written file was queued and published. No release had this bug.
- **Cause:** the [commit before a change](marker-precedes-forked-worker.md) started without the index.
- **Fix:** the change probes the index first, and fails alone.
- **Cost:** one request before such a commit. An outage that starts during its upload still fails the mapping.
- **Test:** `test_change_in_an_outage_fails_and_leaves_a_running_mapping_alone`.
