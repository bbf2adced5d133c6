# One reader on loopback

Goal: `cat` to `/dev/null` at 4 GB/s, for 0.75 core-seconds per GB at each end. All figures are measured unless marked, on an
otherwise idle 32-vCPU AMD EPYC guest **without AVX-512**, Linux 6.18: 8 peers, 6 copies, tmpfs, a 2 GiB file. Rates are the
median and range of 5 reads; CPU is their mean.

## Roofline

The goal derives from a Zen 5 machine, where AES-GCM costs 0.11 core-seconds per GB and a verified read 0.57 at each end. Without
AVX-512, aws-lc uses AES-NI code that costs nearly three times as much. Shares from `perf record`, multiplied by the total:

| core-seconds per GB | reader | holders |
|---|---|---|
| AES-128-GCM | 0.30 | 0.33 |
| BLAKE3 | 0.27 | 0.01 |
| Copies in the kernel (socket, `pread`) | 0.11 | 0.21 |
| **Roofline of this processor** | **0.68** | **0.55** |
| Copies in user space | 0.16 | 0.05 |
| TCP, wake-ups, allocation, scheduler | 0.38 | 0.41 |
| Total | 1.22 | 1.01 |

The reader's copies are those of rustls's buffered interface: into its 4 KiB reads, into a vector for each record, and into the
block. Its unbuffered interface would remove at least one. Not tried.

## Each change alone

| change | GB/s before | GB/s after | reader CPU | holder CPU |
|---|---|---|---|---|
| glibc's trim and mmap thresholds at 2 MiB in the peer (CUBIC, 4 workers) | 3.03 (2.85-3.07) | 3.40 (3.10-3.51) | 1.22 to 1.13 | 1.59 to 0.96 |
| 6 client workers instead of 4 (CUBIC) | 3.40 (3.10-3.51) | 3.90 (3.87-3.93) | 1.13 to 1.23 | 0.96 to 1.01 |
| CUBIC instead of BBR (6 workers) | 3.69 (2.64-3.84) | 3.90 (3.87-3.93) | 1.37 to 1.23 | 1.05 to 1.01 |

- **Allocator.** A write to a reader allocates and frees over 512 KiB, more than glibc's default trim threshold. A restarted
  holder used 1.45 to 1.64 core-seconds per GB, and one that had taken an upload 1.11, probably because glibc raises the thresholds
  by itself once it has freed a large buffer. The first row compares two builds on two guests, and includes a scheduler change;
  within one build, setting the thresholds by environment variable in peers and client gave 3.36 GB/s and 0.96. Anonymous memory
  of a peer after serving reads is under 3 MiB.
- **Workers.** Each connection decrypts and hashes on one task, so 6 holders can occupy 6 workers. A 256 KiB `cat` takes 10.2 ms
  with 2 workers, 10.3 with 4 and 10.3 to 10.8 with 6.
- **Congestion control.** The testbed has always forced CUBIC, so the request window is tuned for it. The kernel refuses the choice
  to an unprivileged process unless `net.ipv4.tcp_allowed_congestion_control` lists it; the host's default then stays.

## What gained nothing

All but the first were measured before the allocator change, against 3.03 GB/s (2.85-3.07).

| variant | GB/s |
|---|---|
| 8 workers instead of 6 | 3.89 (3.78-3.96), against 3.90 |
| `TCP_NOTSENT_LOWAT` of 4 MB instead of 32 KiB | 2.85 (2.80-2.99) |
| One block per write instead of up to 4 | 2.80 (2.47-2.94) |
| A 4 MB block cache, so that buffers stay in the processor's cache | 2.97 (2.90-3.12) |
| A window of at most 96 blocks instead of 384 | 2.80 (2.72-2.85) |
| Reno | 2.94 (2.87-2.98) |
| The allocator thresholds in the client only | 3.05 (3.02-3.28) |

One reader has one connection to each holder, so neither the holder's worker count nor its limit on concurrent sends applies.
`ring` has AES-GCM code for VAES without AVX-512, but rustls deprecates that provider and it is slower on Zen 5. Not tried.

## Front ends and small reads

`dd` reads 2.8 to 2.9 GB/s through the mount with 1 MiB requests, and 1.0 with 128 KiB ones. The mount uses direct I/O, so each
request is a synchronous round trip to the daemon. One S3 GET of 256 MiB reaches 1.3 to 1.7 GB/s.

Of the 10.3 ms of a 256 KiB `cat`, `heronfs --version` alone takes 3.3. No function has over 8% of the profile; it consists of
thread wake-ups, page faults and handshakes.
