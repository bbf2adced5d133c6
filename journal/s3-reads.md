# Whole files through S3 at 10 Gbit/s

**Problem.** In `real_rates`, reads through the endpoint had a median slowdown of 1.66, against 1.41 for `cat`. The guess was a serial stage in the endpoint.

All figures are measured, without LTO, on 13 cores of a Zen 5 guest whose other cores and memory bus were busy. Variants took turns. "The consumer" is the testbed's: a pipe of 1 MiB and zlib's CRC.

## The roofline is curl

A C program that answers from memory, and curl 7.88, over loopback. GB/s, as quartiles of 12 runs of 512 MiB; `/dev/null` had 2 runs.

| the server's socket | into the consumer | curl's core-seconds per GB | into `/dev/null` |
|---|---|---|---|
| Defaults (BBR) | 1.19, **1.25**, 1.36 | 0.78 | 3.3 |
| Reno | 1.21, 1.30, 1.44 | 0.75 | 4.6 to 4.8 |
| Reno and a send buffer of 256 KiB | 1.04, 1.25, 1.37 | 0.80 | |
| `TCP_NOTSENT_LOWAT` of 1 | 1.46, 1.62, 1.78 | 0.61 | 2.6 to 2.8 |
| **Both** | 1.37, **1.62**, 1.80 | 0.61 | |

So with any server, curl's one thread was barely faster than the link's 1.2 GB/s. It makes two writes to the pipe for each 16 KiB. In a profile with the last setting, they took 490 of its 666 ms,
of which 222 spun on the pipe's mutex and 184 allocated its pages. The receive took 112.

A server can change only that last part. Over loopback, a `recv` that opens the window also transmits what waits in the sender's queue, on the reader's core. With an empty queue, the endpoint's thread does that.

## In the endpoint

900 MiB from the host's cache, medians of 3, before the stream moved to the peer's fetch workers.

| | into the consumer | into `/dev/null` |
|---|---|---|
| Before | 1.10 | 1.99 |
| The empty queue alone | 1.47 | **1.58** |
| Reno alone | 1.30 | 2.35 |
| Reno and a queue of 128 KiB | 1.41 | 2.26 |
| **Reno and the empty queue** | **1.51** | **2.30** |

The empty queue alone slows a fast client, so it is set only if Reno could be selected. Both apply only to a client on the same host: a network needs the host's congestion control, and a queue that covers a late wake-up.

## At the real rates

60 peers with 1 Gbit/s and cold disks, one reader with 10 Gbit/s and its peer, files of 1 GiB, no fault. Both columns include the changes to the hand-over and to the scheduler, and only the two settings differ.

| slowdown of 10 reads: median; slowest | without | with |
|---|---|---|
| 13 cores | 1.39; 1.53 | **1.16**; 1.54 |
| Beside 6 busy loops | 1.79; 1.89 | **1.59**; 1.72 |

The second row tests the worry that an empty queue starves curl whenever the endpoint wakes late. It does not. Beside 11 busy loops the C server had 1.19 GB/s instead of 0.82.
Two other runs with the settings had medians of 1.21 and 1.14, and `cat` had 1.09 beside the first.

**The whole `real_rates` had 1.81, and 2.47 at worst,** in one run of 7f569285 on a Zen 3 guest with 19.5 busy and 2.6 stolen cores. Its fetches waited for the consumer for 34% of their time.
The 1.66 above is from another machine, so the two do not compare. That machine needs about 1.5 times the CPU time for each byte, so curl is probably slower than the link there; it was not measured alone.

**The target of 1.08 is missed.** On the 13 cores, the first byte takes as long as that of `cat`, about 40 ms. In the first 140 ms the link is full, but the consumer gets about a quarter of its rate, because blocks arrive out of order.
It is then 100 MiB behind. `cat` makes most of that up, and curl does not: it ends about 60 ms after the link, against 20.

## Other clients

600 MB over loopback, in GB/s, 2 runs each. The reference is a Python server that calls `sendfile`.

| client | reference | before | now |
|---|---|---|---|
| boto3, one body in reads of 3 MB | 1.5, 1.8 | 1.5, 1.6 | 2.1, 2.3 |
| boto3, `download_file` | 0.42, 0.47 | 0.43, 0.43 | 0.39, 0.42 |
| s3fs, `cat_file` | 0.38, 0.48 | 0.40, 0.53 | 0.50, 0.56 |
| s3fs, reads of 100 kB | 0.59, 0.94 | 0.61, 0.70 | 0.59, 0.69 |

Those clients are their own limit. At the real rates, once each, boto3's body had 1.11, `rclone cat` 0.88 and `rclone copyto` 0.65.

A range of 30 kB takes 1.8 to 2.3 ms with Python's `http.client`, as in 0.3.0. About 1.3 ms are the linearizable open, which the fetch already overlaps. A lease on a large file would save that, and was not built.

## Not changed

An endpoint without a peer had 1.12 GB/s in its first read. A third of its CPU time went to the first touch of its block cache, for which this guest's host must supply pages.

## Independent test

A model that tested the reads found no defect. Over HTTP and HTTPS, clients on the same host got whole responses after stalls of 70 and 130 s, at 3 kB/s for 100 s,
and with receive buffers from 4 KiB. Series of 200 short ranges took about as long as before the change.
