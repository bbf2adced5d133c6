# `File::read_range` started reads of a removed file

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** A job opened a file once. 20 s after its removal, a new `read_range` returned the old bytes.
- **Cause:** A stream accepted a retained version, also before its first byte.
- **Fix:** A stream of a file that was opened by path must start before the end of a lease in which the version was current.
  `allow_retained` serves the mount and appends, which read a base on purpose.
- **Cost:** None.
- **Test:** `stream_of_a_removed_file_starts_only_within_its_lease_or_by_version`.
- **Later:** An [empty range](empty-range-skips-lease.md) skipped that check.
