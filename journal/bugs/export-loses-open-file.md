# An export that was far younger than the retention restored an unreadable file

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A job updated an open file under a lock, before and after the export. After the import that file had no chunks.
- **Cause:** The exported version was an implicit commit. Its successor superseded it, so it was destroyed after an hour or at the quota's size.
- **Fix:** From level 4, the export sends one mutation once its state is fixed. That exempts every version so far from being superseded, and retains those that were
  superseded in between. A mutation before the export would miss the commits until its first page, and a busy job makes some every time.
- **Cost:** An export is one write, and retains one more version of each open file, which counts in the quota [after an hour](export-makes-running-job-exceed-quota.md). If the index accepts no writes, the export warns and continues.
- **Test:** `implicit_commit_that_an_export_lists_is_retained_like_any_other`, `export_makes_the_implicit_commit_of_an_open_file_a_retained_version`.
