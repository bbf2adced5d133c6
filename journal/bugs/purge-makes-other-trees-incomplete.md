# A `purge` made `undelete -r` report other trees as incomplete

- **Found by:** a model that examined the known false reports of [discarded files](undelete-omits-discarded-files-silently.md).
- **Symptom:** After the `purge` of one file, `undelete -r` and `restore -r` of any earlier removal in the volume exited 3.
- **Cause:** The index had one time of the last discard for the volume. Expiry raises it in order, but a purge raises it to any time.
- **Fix:** From level 4, the index keeps that time for each of the latest 16 purged paths, and a command uses only those that overlap its tree. The report can still be false for a removal within 10 s of the last expired version.
- **Cost:** The readers of a volume can see those paths until the retention has passed them and another purge follows.
- **Test:** `purge_makes_only_its_own_tree_incomplete`.
