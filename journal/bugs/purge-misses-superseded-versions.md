# After `purge`, the intermediate versions of a mount's file stayed readable

- **Found by** a model that tested the access controls: `cat --version N` returned them for an hour after `rm` and `purge`.
- **Cause:** superseded versions have a queue of their own, and no history records. `Purge` scanned only the retention queue.
- **Fix:** from level 4 it scans both, with one cursor. A hold still serves the one client that had the file open when it removed it.
- **Tests:** `purge_discards_the_superseded_versions_below_its_path_from_level_4`, and the model of the namespace.
