# Encoding, and how a block is verified

## postcard instead of protobuf

The starting design chose prost. Every ID in heronfs is a newtype, and most messages are enums with validated fields
(paths, chunk sizes). With prost each of them needs a second type with `Option` and `Vec<u8>` fields and a conversion in
both directions, in every sans-IO crate. With serde and postcard the domain type is the wire type.

The price is that fields have no tags, so a changed struct needs a new protocol version, and a release that must talk to
the previous one keeps the old struct. The version is in the ALPN name and in each disk record for that reason. This was
decided on code size; the two encodings were not timed against each other.

One consequence showed up in fuzzing: a compact encoding of a large Rust type amplifies memory (see `fuzzing.md`).

## Messages that can grow

The wire version changed three times in a few days, and each change needed all 4,000 machines at once, of which 800 are off. So messages
moved to an encoding that tolerates new fields. Stored values stayed postcard, because encoded lengths are part of the replicated state;
[stored-encoding.md](stored-encoding.md) lifts that.

Each cell is bytes / ns to encode / ns to decode. Measured with a throwaway release build, the best of 15 batches, on a machine whose
cores were all busy, so only the ratios carry over. Hashes are byte strings here; see below.

| message | postcard | postbag Slim | postbag Full | MessagePack, named | CBOR (cbor4ii) |
|---|---|---|---|---|---|
| block header | 241 / 348 / 177 | 246 / 906 / 2,050 | 372 / 2,178 / 4,384 | 368 / 1,017 / 494 | 369 / 730 / 587 |
| probe | 64 / 294 / 216 | 70 / 1,098 / 2,931 | 225 / 2,608 / 6,306 | 213 / 1,094 / 751 | 213 / 726 / 683 |
| gossip, 16 segments | 680 / 1,980 / 1,239 | 814 / 12,123 / 35,716 | 2,965 / 31,552 / 91,083 | 2,754 / 8,676 / 8,550 | 2,752 / 4,650 / 9,028 |
| Raft append, 4 x 300 B | 1,297 / 623 / 496 | 1,315 / 2,243 / 4,923 | 1,599 / 4,837 / 10,722 | 1,596 / 1,930 / 1,704 | 1,612 / 1,133 / 1,599 |
| open request | 52 / 200 / 294 | 60 / 821 / 1,805 | 149 / 1,773 / 3,940 | 144 / 727 / 628 | 145 / 441 / 639 |
| open reply, 1 hash | 1,061 / 520 / 540 | 1,077 / 2,381 / 6,239 | 1,347 / 5,280 / 13,106 | 1,330 / 1,787 / 1,739 | 1,330 / 1,156 / 1,648 |
| open reply, 256 hashes | 9,479 / 4,636 / 4,277 | 9,496 / 9,907 / 36,059 | 9,767 / 13,257 / 47,388 | 10,002 / 9,268 / 4,767 | 10,002 / 4,292 / 7,117 |

- **Postcard with frozen structs** and a level in each connection is the smallest and the fastest. But each new field is a new variant,
  and every sender keeps the code for the old one.
- **Named fields** make probes and gossip, which are all of an idle peer's traffic, 3.3 to 4 times as large, and a rename breaks the wire.
- **postbag Slim** was chosen. It adds 1 to 20% of bytes and needs no code for old versions. It is slow to decode, because each byte
  passes through every enclosing struct. A voter spends 4.2 µs on the two messages of a small open, against 0.8 µs, so 100,000 opens a
  second cost 0.3 of a core more, spread over 9 voters (extrapolated).

The first run was much worse, and the cause was not the formats: serde visits a `[u8; 32]` as 32 elements.

| hash as | block header in Slim | 256 hashes in Slim | 256 hashes in postcard |
|---|---|---|---|
| 32 elements | 3,314 / 7,551 ns | 98 / 368 µs | 52 / 8 µs (wire protocol 4) |
| one byte string | 906 / 2,050 ns | 10 / 36 µs | 5 / 4 µs |

A byte string would add a length to every stored hash, so `Hash` asks a thread-local flag which of the two formats is in use.

## Feature levels

A field that an old voter skips in a log command would make voters diverge. So the types inside commands, outcomes and records are
frozen, even where they are also messages, and a new variant waits for a feature level.

| option | outcome |
|---|---|
| Each group commits its own level | Not built: finalization would need a quorum of every volume, and disk formats belong to no group. |
| The level in `PeerInfo` | Not built: a voter need not be a ring neighbor of its leader, and an append could overtake the news. |
| The root group commits it, and it precedes the frames of each control connection | Built. An old voter learns the level, and exits, before it receives an entry that it cannot decode. |

The test's second release is a copy of the source with regular expressions applied, so the product has no test feature. The encoded
fixtures come from a deserializer that visits every variant, because a list of samples written by hand would miss new ones.

That test first saw 1 or 2 extra copies in 2 of 5 runs. It began its restarts as soon as its files had 6 copies, within the initial fill, in
which an absent copy is replaced by design. With 4 s between the two, and a longer absence than before, 16 of 16 runs had none.

## A proof with each block

The index has one hash for each chunk, and a reader wants to verify and forward 64 KiB at a time.

| option | bytes for each chunk (computed) | state |
|---|---|---|
| Fetch the chunk's 64 block hashes first | 2 KiB, more if several sources are asked at once | Another request kind, with its own hedging, ahead of every chunk. |
| Send 6 sibling hashes with each block | 12 KiB, 0.3% | None: a block is self-contained, and a reader forwards it as it came. |

The second was built. The 0.3% is part of the measured 1.3 to 2.3% of bytes that a reader receives beyond the file.
