# Encoding, and how a block is verified

## postcard instead of protobuf

The starting design chose prost. Every ID in heronfs is a newtype, and most messages are enums with validated fields
(paths, chunk sizes). With prost each of them needs a second type with `Option` and `Vec<u8>` fields and a conversion in
both directions, in every sans-IO crate. With serde and postcard the domain type is the wire type.

The price is that fields have no tags, so a changed struct needs a new protocol version, and a release that must talk to
the previous one keeps the old struct. The version is in the ALPN name and in each disk record for that reason. This was
decided on code size; the two encodings were not timed against each other.

One consequence showed up in fuzzing: a compact encoding of a large Rust type amplifies memory (see `fuzzing.md`).

## A proof with each block

The index has one hash for each chunk, and a reader wants to verify and forward 64 KiB at a time.

| option | bytes for each chunk (computed) | state |
|---|---|---|
| Fetch the chunk's 64 block hashes first | 2 KiB, more if several sources are asked at once | Another request kind, with its own hedging, ahead of every chunk. |
| Send 6 sibling hashes with each block | 12 KiB, 0.3% | None: a block is self-contained, and a reader forwards it as it came. |

The second was built. The 0.3% is part of the measured 1.3 to 2.3% of bytes that a reader receives beyond the file.
