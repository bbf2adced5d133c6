# `aws s3 sync` keeps a local file after a change of equal size (no fix is possible)

- **Found by:** the model that fixed [`LastModified`](last-modified-misses-changes.md).
- **Symptom:** A second sync from a bucket to a directory does not download the new content. The AWS CLI does the same with Amazon S3.
- **Cause,** from the source of AWS CLI 1.46.3 (`syncstrategy/base.py`): it decides from two fields of ListObjectsV2, `Size` and `LastModified`, and
  ignores the ETag. For equal sizes it downloads only if the local file is *newer* than the object. After a download it sets the local time to
  the listed `LastModified`.
- **Why no answer of an endpoint helps:** The size must be the true one, or every client misreads the object. So the new content would need a listed
  time T2 *before* the time T1 of the old one. For equal sizes, the same function gives:

  | direction | transfers if | result with T2 < T1 | result with T2 > T1 |
  |---|---|---|---|
  | bucket to directory | the object is older than the local file | right | old bytes stay |
  | bucket to bucket | the source is newer than the destination | old bytes stay in a destination that is dated T1 or later, as on another S3 service | right |
  | directory to bucket | the local file is newer than the object | the old local copy, dated T1, **overwrites the new content** | right |

  `aws s3 sync --dryrun` against a mock endpoint confirmed all six cells. The three directions sent the same ListObjectsV2 request, with the same
  headers, so an endpoint cannot answer them differently.
  A time that goes back would trade a stale download for a lost write, and [break date conditions](last-modified-misses-changes.md).
- **What a user can do:** `--exact-timestamps` downloads for any difference of the times.
- **Test:** `test_aws_cli_sync_downloads_a_change_that_keeps_the_size` is the expected failure.
  `test_sync_tools_notice_every_change_that_keeps_the_size` passes with that option.
