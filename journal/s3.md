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

### On an idle machine

`tests/benchmark_s3.py`, 256 MiB, three runs: PUT 0.42 to 0.44 GB/s beside `put` at 0.54 to 0.61, and 0.66 to 0.70 on 8
connections; GET 1.50 to 1.90. The hasher used to hand each 512 KiB to the blocking pool and wait, so it idled whenever the
upload did. It now has a queue of 4 MiB. The upload path changed at the same time, so the gain of the queue alone is unknown;
PUT went from 64% to 73% of `put`. `openssl speed` gave 0.61 GB/s for MD5 on a loaded core, so one request cannot gain much more.

## An election during a GET

On `dusk.toml`, the p99 slowdown was 1.23 through S3 and 1.07 for `cat`, with equal medians. The difference is 0.6 s, the
length of an election, which `cat` overlaps with fetching and the endpoint did not. That cause was inferred, not traced. A late
open now prefetches on any voter's answer. `night.toml` then gave 1.04; `dusk.toml` was not repeated.

## 500 for a refused delete

A client skips its quorum probe within 1 s of any reply, so a delete just after the loss of 2 of 3 peers reached a voter and
had an unknown outcome. The endpoint now probes before every mutation without content, for one more round trip.

## Headers that `s3s` parses wrongly

`s3s` decodes `+` in the copy source as itself, applies AWS's bucket name rules to it, and answers 400 to ETag lists,
`Expires: 0` and several ranges, all before an operation runs. The signature covers those headers.

| option | result |
|---|---|
| Rewrite the headers before `s3s` | Breaks the signature. Not built. |
| Verify signatures here | A second implementation of SigV4 and aws-chunked. Not built. |
| A newer `s3s` | Needs a newer compiler. |
| One service that authenticates and routes every request to a second, which sees five headers | Chosen. The second pass parses the path and the query again; its cost was not measured. |

The same stage starts the response of a long copy. Measured with limited peers: a copy of 84 s succeeds within boto3's 60 s
read timeout. The response starts only once data flows, so an unavailable source still gets a 503.

## Ignored requests

A list of refused headers missed the object lock of CreateBucket. Comparing botocore's service model with the router of `s3s`
showed worse: an unknown subresource falls through to the plain operation, so `PUT ?renameObject` and `PUT ?encryption`
replace the object, and `DELETE ?annotation` deletes it. Each operation now lists what it accepts.

## `If-Modified-Since`

`LastModified` is the file's modification time, which `restore`, `put` and `mv` move backward.

| option | cost |
|---|---|
| Report the commit time, as S3 does | Breaks the documented meaning, and a rename still moves it backward. |
| 304 only for the exact date | A client that sends its own clock's time never gets 304. |
| Accept the exact date, and compare any other with the change times of the file and its parents | A wrong 304 if two contents have one modification time and no retained version shows it: after a rename, a swap of directories or an expiry. |
| **Compare every date with the change times** | Chosen. One `stat` for each parent and one listing of versions, for requests with a date and no ETag. A file that `put` stored with an older time gets 200 for its own `LastModified`. |

A directory's change time also advances with its entries, so it counts only if that of its parent is later than the date too.

`If-Unmodified-Since` needs evidence to fail: a retained version with that date, a later change of the file that its versions do
not explain, or a directory whose last change is its parent's. Failing whenever nothing is proved (not built) would refuse to resume
the download of every file from `put`, and of every object in a busy directory. So with equal modification times it still holds
for a key that was removed and created again, or whose swapped directory or its parent has changed since. The index would have to
record when each path last lost an entry.
