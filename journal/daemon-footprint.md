# The daemon's threads and memory

## Threads

4,000 peers on one machine have 8 thread IDs each, and a probe must never wait for bulk TLS or a disk.
One multi-threaded runtime would let 30 transfers of 4 ms each queue before a probe. So the core and
the control connections have the main thread, and bulk connections move to a second runtime with two
workers after their handshake. Disk threads exit after 1 s without work. Background work has its own
pool, because an unprivileged thread cannot raise its priority again. Its niceness is 10, not 19: a
witness must re-hash within 10 s on a busy host too.

## Memory

The goal was 20 MiB of RSS with 22,000 chunks. Measured on 12 peers with 64 KiB chunks:

| change | anonymous | RSS |
|---|---|---|
| After a large upload, no trimming (10 peers, 1 GB) | | 55 to 73 MiB |
| `malloc_trim` every 10 s, non-voter | 7 MiB | 22 MiB |
| The same, voter of the volume, with a 4 MiB index cache | 14 MiB | 29 MiB |

The other 15 MiB are clean pages of the binary and of libc, shared by every heronfs process on the host.
The binary has 15.7 MB of code, and the kernel maps 10.5 MB of it into an idle peer.

- Fat LTO with one codegen unit shrinks the loaded segments from 21.7 to 18.3 MB, and took 15 CPU-minutes
  to build. Not adopted.
- `madvise(MADV_DONTNEED)` on the code would lower the RSS figure, but the pages stay in the page cache,
  so it frees nothing. Not built.
