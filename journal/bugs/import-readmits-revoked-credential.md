# After an import of the root index, a revoked credential was accepted

- **Found by:** A model that tested the operator's tools.
- **How it showed:** All index peers were lost and the storage peers restarted. `credential revoked` listed a name that could still remove files.
- **Cause:** Peers enforced only the lists that they had been sent. None read the root index's.
- **Fix:** A voter of the root group publishes the revoked names and machines of its state whenever they change, also when it loads or imports that state.
- **Cost:** Each batch of the root group's commands reads up to 2,048 names.
- **Test:** `imported_root_index_enforces_its_revocations`.
