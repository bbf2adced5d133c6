# Fuzzing

Random bytes rarely pass a checksum, a signature or a 128-bit ID, so the targets do not stop at the decoders.
They edit valid files and restore the checksum, sign generated S3 requests, fill in the random stream IDs and
nonces of a running peer, and replay edited messages of a real Raft group. Four targets run real sockets; the
code connects to addresses in generated messages, so they run in a network namespace with only a loopback.

The one defect came from reading the decoders to write the targets, and an input of at most 8 KiB could not have
shown it. A `Mutation` takes 1 byte on the wire and 192 in memory, so one 16 MiB request from any user, without
a grant, decoded to 3 GiB (computed, not run). Batches now stop decoding at 1,024 items, and a user's control
message is limited to 1 MiB. A list of empty strings still decodes to 24 times its size.

A silent exit of `peer_connections` did not recur once SIGPIPE was ignored: libFuzzer's `main` does not ignore
it, as Rust's does.

`index_service` founds a group for each input, so it runs under 50 inputs a second and is the least explored.

`tls_records` was added with the record layer of `heronfs-net`. A relay edits the bytes of a real connection, so it reaches the
handshake driver and the record framing, but not control records with a valid tag.

A later run of `s3_requests` found an overflow in `s3s`: it subtracts `'0'` from a byte of the signature's date before it tests the
byte. A release build discards the wrapped value and refuses the request, but a build with overflow checks panics. The guard in front of
`s3s` now refuses such a date.
