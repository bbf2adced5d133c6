# `LastModified` did not advance with the content

- **Found by:** Models that tested S3 clients.
- **How it showed:** `aws s3 sync` between buckets kept old bytes after a `put` of the same size. `If-Unmodified-Since` let a download join
  two versions with equal modification times.
- **Cause:** `LastModified` was the modification time, which `put`, `restore` and renames keep. The date conditions guessed the rest from
  change times and retained versions.
- **Fix:** It is the time at which the key got its content: the change time of the file, or the last rename of a parent if that is later.
  From feature level 2 the index records that rename in the directory's metadata, because its change time also advances with its entries.
  rclone gets the modification time from `x-amz-meta-mtime`.
- **Considered:** The later of this and the modification time would hide changes of a file that is dated in the future. One case has
  an expected-failure test: `aws s3 sync` downloads a file of equal size only if the local one is newer
  (`compare_time` in its `syncstrategy/base.py`), while between buckets it needs the source to be newer, so no reported time serves both.
- **Cost:** A GetObject or HeadObject makes one more query for each directory of its key, all at once; a GetObject overlaps them with its
  first block (reasoned). Sync tools can transfer a file once more after the upgrade.
- **Test:** `test_sync_tools_notice_every_change_that_keeps_the_size` and `test_date_shared_by_two_contents_never_gives_not_modified`.
