# Transport: handshakes, the bulk path and the control pool

Figures are measured with `cargo run --release -p heronfs-net --example measure_net`: thread CPU time on
loopback, on a shared 32-core Zen 5 guest with other load. Runs varied by about 20%, and once by 70%.

## Start of a reader

A reader is a new process that opens dozens of connections, and its latency counts from its start.

| cost | measured |
|---|---|
| Load a credential and configure TLS | 0.29 to 0.37 ms |
| Handshake, each end, socket calls included | 0.38 to 0.52 ms |
| First use of aws-lc's generator: built with `AWS_LC_SYS_NO_JITTER_ENTROPY=1`; without | under 0.7 ms; 69 ms |
| Opening descriptor 256 in a process with a second thread (Python test program, 3 runs) | 23 to 28 ms |

**Jitter entropy.** `.cargo/config.toml` sets the variable, but `cargo install --git` ignores that file.
Documenting a longer command would leave the default install slow, and ring halves the AES-GCM rate. A
handshake uses the generator only for its nonce and its X25519 key, so `key_exchange.rs` takes both from
`getrandom`. Under gdb, `cat` never reaches `RAND_bytes`. Only key generation (`init`, `credential create`, a peer's first start) still pays.

**Descriptor table.** Linux doubles the table at 64, 128 and 256 descriptors, and waits for an RCU grace
period if threads share it. One `F_DUPFD` to 1023 before the first thread removed the stall in 3 of 3
runs. It was found by reasoning about the kernel; a CPU profile does not show it.

**Key exchange.** X25519 only. rustls's default X25519MLKEM768 adds about 1.1 kB in each direction, which
makes the ClientHello fill a packet and the server's flight need a second. Not measured here. The price is
no protection against a future quantum attack on recorded traffic.

**Session tickets** were rejected without a trial. A fresh process has none unless they are stored on
disk, 4,000 peers would have to share a ticket key for one to be reusable, they save no round trip without
0-RTT, and a resumed session skips the revocation check.

**Signature cache.** Valid (key, message, signature) digests are remembered below webpki, so expiry and
revocation are still checked each time. A capability costs 175 to 315 µs the first time and 12 to 47 µs
afterwards. The same cache skips the fleet certificate's signature in each handshake. A slow link has one
request for each block, so the decoded claims are also kept for the current second, which is the resolution
of every expiry: 1.7 µs. The benchmarks had hidden that cost, because an administrator needs no capability.

## Bulk path

| bytes per write | sender, core-s/GB | receiver, core-s/GB |
|---|---|---|
| 64 KiB | 0.52 to 0.59 | 0.42 to 0.50 |
| 256 KiB (one run) | 0.44 | 0.33 |

These are the figures of rustls's record layer. The write size matters more than its copies. The kernel has no
TLS module, so kTLS was not tried.

### An own record layer

rustls copies each received byte three times, allocates for each record, and hides how many bytes a read still
needs. Its unbuffered interface decrypts into a vector too, so it would have saved one copy. rustls now does only
the handshake and the key schedule, through the interface that it has for kTLS, and `src/tls/` protects the records
with aws-lc. The wire format is unchanged TLS 1.3, so rustls itself is the test oracle. The gain is in
[loopback-roofline.md](loopback-roofline.md).

**What failed: no copy at all.** The first version encrypted from the caller's slices and decrypted into the caller's
block. Both are usually outside the processor's cache, and the AES-GCM loop overlaps few cache misses. `perf` samples
at 2 kHz for 1 GB, on a loaded Zen 5:

| | rustls: AES-GCM + copies | out of place |
|---|---|---|
| `put`, the writer's encryption | 132 + 167 | 659 + 17 |
| `cat`, the reader's decryption | 181 + 147 | 309 + 36 |

Encryption now copies once and works in place, which also lets a frame share a record with its payload. I then made
decryption work in place too, and that was wrong: it was a tie above, and on an idle Zen 3, whose AES-GCM is slow enough
to hide the misses, it cost 0.06 core-seconds per GB and 5% of the rate. A record that fits goes directly to the block.

**Wake-ups.** A read of a payload sets `SO_RCVLOWAT` to the missing bytes, so a block wakes its reader twice (header and
rest) and not once for each packet: 5 times with the testbed's 16 KiB packets, and up to 46 at an MTU of 1,500 without
coalescing (computed; this change was not timed alone). The header is not delayed, because the next message may be short.

The buffers belong to the thread. A connection that waits holds only its incomplete record.

## Control pool

One queue per connection would put a probe behind a 1 MiB snapshot piece: 42 ms at 200 Mbit/s, and 0.7 s
behind the largest manifest (computed). A second connection per pair doubles the sockets. Messages are
instead cut into 16 KiB fragments on five streams, with `TCP_NOTSENT_LOWAT` so that the backlog stays where
a probe can overtake it. `TCP_USER_TIMEOUT` of 4 s replaces application pings for black-holed connections.

## Refusals

A connection over a limit was closed without a message. A frame cannot carry the cause: each kind of connection has its
own messages, and the writer may be in the middle of one. An error from the certificate verifier gives an alert, but only
during the handshake and without text. The cause was first appended to an `access_denied` alert, which both ends handle in
the record layer. Nothing is kept for a refused connection.

That alert broke RFC 8446, which permits two bytes, so rustls could not have replaced the record layer. Wire protocol 5 uses a frame
after all. It starts with a byte that no other frame starts with, on every kind of connection, and is omitted after a partial write.
