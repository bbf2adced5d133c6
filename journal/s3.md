# The S3 endpoint

## What `s3s` 0.14.1 leaves to its caller

Each was found by reading its source, and has a test.

| behavior of `s3s` | consequence | fix |
|---|---|---|
| An aws-chunked body may end before its final chunk | A truncated object is stored | Compare with the declared length, and require each announced trailer |
| Each aws-chunked chunk is buffered whole, up to 4 GiB | Unbounded memory | Count the bytes received since the last decoded data; fail at 128 MiB |
| Unsigned `x-amz-*` headers are accepted | A presigned PUT becomes a copy of any object | Refuse them first |
| Signature Version 2, form uploads of 5 GiB in memory, presigned URLs without a limit | | Refuse them first |

## `aws s3 sync` failed after 60 s with `KeyError: 'ETag'`

The tree had an empty file. botocore sends `Expect: 100-continue` for it, and hyper answers 200 without a
`100 Continue`, because there is no body to read. botocore then misparses the next response on that
connection. The boto3 tests passed, because a `bytes` body sends no `Expect`. The endpoint now closes the
connection after such a response.

## Speed

Measured on loopback with 6 peers in tmpfs, on a machine whose load average was about 90 on 32 cores. The
rates say little about the limits, so the comparison is by CPU time of the endpoint or the command, for
512 MiB, three runs each.

| operation | GB/s | user core-s per GB | system core-s per GB |
|---|---|---|---|
| S3 GET | 0.35, 0.51, 0.40 | 0.69 to 0.78 | 0.67 to 0.97 |
| `cat` to /dev/null | 0.55, 0.63, 0.58 | 0.72 to 0.80 | 0.50 to 0.76 |
| S3 PUT | 0.12, 0.05, 0.03 | 3.1 to 3.3 | 1.5 to 3.7 |
| `put` | 0.09, 0.09, 0.10 | 0.71 to 0.83 | 1.3 to 1.6 |

GET costs about what `cat` does. The best GET rate in any run was 0.89 GB/s, beside 1.14 for `cat`; 1.5 GB/s
has not been shown.

The largest gap is PUT's extra 2.4 user core-seconds per GB. It was not profiled; MD5 for the ETag is the only
added pass over the data. MD5 runs on another thread beside the transfer, and parts hash in parallel. Omitting
it was rejected, because `rclone check` then compares only sizes. An assembly MD5 has not been tried.
