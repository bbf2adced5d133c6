# Leads on the S3 endpoint, the mount and the tree commands

A model tried these on release 0.3.0. The expected failures are in `tests/test_known_client_issues.py` and `tests/test_known_s3_order_issues.py`.

## Tried

| lead | result |
|---|---|
| `sync --delete` beside an entry of the other type | [A loss](bugs/sync-removes-tree-renamed-onto-link.md), and [another](bugs/sync-removes-copy-of-deferred-file.md) with `--min-age`. |
| Objects of 101 to 125 MiB through two HTTPS endpoints, with aws-chunked bodies, while peers and endpoints are killed, stopped and paused, and peers are cut off | Held in two runs of 6 peers, with chunks of 4 MiB and 256 KiB: 31 faults, 98 acknowledged writes and 112 complete reads. |
| Slow uploads over HTTPS | [They fail after 500 s](bugs/interim-responses-exceed-python-limit.md). |
| A PutObject, CopyObject or removal whose client has timed out, followed by a later write, over HTTP and HTTPS | Held: none of 20 was applied late. |
| Such a PutObject whose close does not reach the endpoint | [A loss](bugs/timed-out-put-replaces-later-write.md). |
| rclone 1.73 and the AWS CLI 2.36 over HTTPS: sync, move and removal, with a file of 210 MiB and unusual names | Held. |
| A move between buckets whose copy meets an outage, by rclone 1.60 and 1.73, the AWS CLI 2.36 and s3fs | Held: each reports the error and keeps the source. |
| 10,000 parts with scattered blob IDs, with a user's credential: read, copy, list, `fsck` and append | Held. A GetObject took 2.8 s. |
| S3 listings, `get -r` and `cp -r` of a snapshot of 2,400 files | Held. |
| DeleteBucket after another endpoint's writes | It fails for 30 s because of that endpoint's spare blobs, and then succeeds. |
| `rm -r` starts in an outage of 6 s, and meets another of 12 s | Held in one run: `undelete -r` restored all 30,000 files. |
| `cp -r` into a parent; a rename in the source of `cp -r` or `get -r` | [A loss](bugs/copy-into-parent-overwrites-source.md), and [an incomplete copy](bugs/copy-omits-moved-directory.md). |
| The mode after `put REMOTE -- COMMAND` | [It undoes a `chmod`](bugs/put-command-reverts-chmod.md). `put <(COMMAND) REMOTE` also turned 0600 into 0644. |
| The child of `put REMOTE -- COMMAND` inherits the raised `RLIMIT_NOFILE` | Confirmed: 20,000 instead of 1,024. No harm was shown. |
| `get` into a directory of mode 0333 | Confirmed: it fails with "Permission denied" where `cp` succeeds. |
| Modification times before 1970 and after 2262 | The former are exact. The latter all become one time, so `sync` skips a change that keeps the size of such a file. |
| A lock holder changes files after `SIGTERM` has released its lock, while another volume delays the exit | Held in one run: a write, `mkdir` and `rename` each get `EIO`. |
| Parallel writers with a small `--spool-limit` | [A false `ENOSPC`](bugs/parallel-writers-get-false-enospc.md). |
| A queued `O_EXCL` file is discarded | [Its name stays reserved](bugs/discarded-exclusive-file-keeps-name.md). |
| Offsets above 4 GiB in an unlinked file of a mount | Held. |
| `utime` after stores into a mapping; `--cache-dir` below the mount point | [A wrong time](bugs/mapped-stores-undo-modification-time.md), and [a deadlock](bugs/cache-directory-below-mount-point.md). |

## Tried for release 0.4.0

| lead | result |
|---|---|
| A read error of the spool directory | [It hid queued commits](bugs/spool-read-error-hides-commits.md), which is fixed. |
| The payload's SHA-256 in a presigned URL | [It was ignored](bugs/presigned-payload-hash-is-ignored.md), which is fixed. |
| `check` and `checksum -r` beside a move | [Both omitted the directory](bugs/check-omits-moved-directory.md), which is fixed. |
| A late CopyObject, CompleteMultipartUpload or DeleteObjects | From reading: they have [the order of PutObject](bugs/timed-out-put-replaces-later-write.md). |
| `spill.rs` without a checksum; `rm -r` without the root index | [Earlier](bugs/spill-file-is-read-unchecked.md) fixes of this release cover both. |

## Not tried

All are from reading.

- A power cut just after the `close` of a long-open file could leave its checkpoint as a recovery file.
- On Linux 6.1: `sync MOUNTPOINT` beside an exiting job, and the order in which systemd stops jobs and an fstab entry with `nofail`.
- The watchdog with thousands of mapped files, and without `openat2`; pages of 16 or 64 KiB.
- Committed files of over 4 GiB on a mount, expired request IDs, signed aws-chunked bodies with large chunks under faults, and the host's cache under faults.
