# Old content got the date of its successor

- **Found by:** a model that tested S3 and the operator's tools.
- **Symptom:** A GetObject beside an exchange of its directory returned the old bytes with the time of the rename. 304 then confirmed them for good.
- **Cause:** [`LastModified`](last-modified-misses-changes.md) read the parents by path after the entry, and so found the new directory.
- **Fix:** A listing reads the parents before its entries, which can only give an older date. GetObject and HeadObject use a parent's rename only if the key
  still has their version afterwards.
- **Cost:** One more query for a key below a directory that was renamed after its commit.
- **Test:** `test_old_content_never_has_the_date_of_the_directory_that_replaces_it`.
