# `File::read_range` reported an old end of file without a time limit

- **Found by:** a model that tested the library. It is a gap in [the lease check of streams](stream-reads-removed-file.md).
- **Symptom:** 11 s after another client had replaced the file, a range that started at the old size was empty, where `read_at` failed with `Stale`.
- **Cause:** An empty range returned before that check.
- **Fix:** The first result of a stream needs the lease too.
- **Cost:** An empty range can wait for a renewal of the lease (reasoned).
- **Test:** The range `7..8` of `stream_of_a_removed_file_starts_only_within_its_lease_or_by_version`. It fails without the fix.
