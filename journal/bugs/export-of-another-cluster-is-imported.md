# The export of another cluster was imported

- **Found by:** A model that tested the operator's tools, from reading.
- **How it showed:** The test below: the import succeeded, and its quorum then blocked the right export.
- **Cause:** An export named only its volume.
- **Fix:** Its header has the cluster's ID, which the import compares with that of the credential. A header of 0.3.0 has none, and is accepted.
- **Cost:** None. 0.3.0 skips the field.
- **Test:** `export_of_another_cluster_is_refused`.
