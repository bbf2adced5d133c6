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
afterwards, which makes a check on every block request affordable. The same cache skips the fleet
certificate's signature in each handshake.

## Bulk path

| bytes per write | sender, core-s/GB | receiver, core-s/GB |
|---|---|---|
| 64 KiB | 0.52 to 0.59 | 0.42 to 0.50 |
| 256 KiB (one run) | 0.44 | 0.33 |

The guess was that rustls's copies (three on receive, one on send) dominate, and the plan was to take over
the record layer after the handshake. `perf` showed `memmove` at 5.2% of all samples in the receiver and
1.7% in the sender, against about 7% for AES-GCM at each end; most of the rest is kernel TCP and wakeups. That
is roughly 0.05 core-s/GB at the receiver, too little to justify hand-written TLS code. The write size
matters more. The kernel has no TLS module, so kTLS was not tried.

The 256 KiB read buffer under rustls belongs to the thread, and a connection holds it only while it
contains unread bytes. Idle connections therefore cost no buffer.

## Control pool

One queue per connection would put a probe behind a 1 MiB snapshot piece: 42 ms at 200 Mbit/s, and 0.7 s
behind the largest manifest (computed). A second connection per pair doubles the sockets. Messages are
instead cut into 16 KiB fragments on five streams, with `TCP_NOTSENT_LOWAT` so that the backlog stays where
a probe can overtake it. `TCP_USER_TIMEOUT` of 4 s replaces application pings for black-holed connections.

## Refusals

A connection over a limit was closed without a message. A frame cannot carry the cause: each kind of connection has its
own messages, and the writer may be in the middle of one. An error from the certificate verifier gives an alert, but only
during the handshake and without text. The cause is now appended to an `access_denied` alert, which both ends handle in
the record layer. Nothing is kept for a refused connection.
