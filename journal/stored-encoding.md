# Stored values that can gain fields

## The problem

Stored values were postcard, which has no tags or lengths, so a struct could not gain a field. Each fix went around that: six facts were
text in an entry's user metadata, and requests, maintenance commands and retired versions had three variants each, whose rules two
flags selected at 26 sites. Nearly all work for release 0.3.0 needed new fields.

The constraints:

1. Before `upgrade finalize`, every byte on disk and on the wire must be readable by 0.2.0, so postcard stays in the product anyway.
2. Encoded lengths are replicated state: they bound a batch's reply and decide when outcomes are discarded. Two releases must compute
   the same length for the same value, although one has more fields.
3. The same Rust types are messages, in postbag Slim, where a field is known by its position and cannot be left out.
4. A voter must not apply a command of which it has skipped a field.

## Libraries

One entry of a small file with one blob. Times are the best of 15 batches of 20,000, as the range of three runs of a throwaway
release build on a busy machine, so only the ratios carry over. The last two columns were tested with a field added to the nested extent.

| format | bytes | encode, ns | decode, ns | an unknown field | a missing field |
|---|---|---|---|---|---|
| postcard | 88 | 169 to 237 | 178 to 189 | Misread; an error in this sample | An error |
| **postbag Slim** | 94 | 809 to 924 | 1,140 to 1,336 | Skipped | Default |
| postbag Full, numbered | 120 | 1,817 to 2,358 | 1,963 to 2,129 | Skipped | Default |
| MessagePack arrays (rmp-serde) | 102 | 316 to 601 | 184 to 316 | An error | Default |
| minicbor | 101 | 393 to 600 | 206 to 304 | Skipped | Default |
| prost | 95 | 153 to 178 | 276 to 349 | Skipped | Default |

- **prost and minicbor** have their own derives. Each field and variant of every stored type needs a number, and prost a second type for
  each newtype and enum. postcard and the wire still need the serde derives, so a new field would be declared twice. Both skip unknown fields.
- **MessagePack** is about five times as fast to decode as Slim, and refuses unknown fields by itself. But it stores variants by name, and an
  unset field of a later release takes a byte and raises the array's length. So the earlier release would refuse that value and compute
  another size. `skip_serializing_if` avoids that only for the last fields, and is a second attribute that the wire must not obey.
- **postcard with a level in front** and no framing, as in Kafka's protocol, costs nothing in bytes or time. But a field that is
  marked with the wrong level shifts all later bytes, and can decode as another valid value.
- **postbag Slim** was chosen, for constraints 2 and 3 and not for speed; the choice was made before these times were measured. A field
  can be written as zero bytes, and the rule "append, with a default" is that of messages. It skips unknown fields, so a command is encoded
  again after decoding, and refused if that is shorter.

## Which values use it

| option | outcome |
|---|---|
| Rewrite every record after finalization | Not built. It needs a cursor in the replicated state and thousands of log commands, and makes every record 6 times as slow to decode. |
| Write every record in Slim from level 3, and convert none | Not built: the same cost for each new record, most of which have no new field. |
| Encode a value at the lowest level that has its set fields | Built. |

So a value without a set field has the bytes of 0.2.0 for good, and its length is a function of the value alone. The level of a value is
computed, by trying the levels in turn, and that gives the checks for free: a record or a request whose level is not finalized is an error.
Only the header of a state is always Slim at level 3, since it records the level.

A peer of 0.2.0 would skip a new field of a request before any check could see it. Asking the root group for the level first would
have covered the library's calls, but not the sans-IO uploads. The transport therefore sends such a request as another variant.

## The migration

There is no pass: a record is converted when it is read, and stored in the new form when it next changes. Measured with a
million empty files that 0.2.0 had written on 3 peers, and a development build of 0.3.0, one run, while one client ran `heronfs stat` in a loop:

| phase | duration | reads | p50 | longest | failed |
|---|---|---|---|---|---|
| Before | 5.0 s | 751 | 6.5 ms | 17.5 ms | 0 |
| `upgrade finalize` | 6.0 s | 1,068 | 5.4 ms | 19.0 ms | 0 |
| The first renames at level 3, of which the first took 33 ms | 5.1 s | 716 | 7.0 ms | 18.8 ms | 0 |

The 6 s are the listing with which `finalize` looks for edited files of release 0.1.0. Afterwards all 1,000,050 entries were listed.

A peer can store an entry of level 3 and crash before its file `feature-level` is written. If all do, the next leader proposes commands of level 2
on records of level 3. The header therefore keeps the highest rules that it has seen. Without that, the test that crashes all peers after each
step of the finalization fails.

## The facts in user metadata

They are typed fields of `Metadata` in memory, and on disk from level 3. Messages keep the text form at every level. Otherwise an S3
endpoint of 0.2.0 that was not restarted would miss the rename of a directory, and report an old `LastModified` for new content.
As plain fields they made each `Entry` 96 bytes larger, so they are in one optional box.

Voters of both releases apply the same commands, so the typed code must equal the old. A throwaway program linked both state machines
and gave them 200,580 random commands of levels 1 and 2, with markers, renames, copies, empty parts and quotas. All responses were equal, and at
level 2 so was every byte of the states. A third state that switched to level 3 midway also gave the same responses.

## What stays as it was

- **The anchor of a `VolumePath`** is a typed field in memory, and `/NODE/` before the names in its encoding. Wire protocol 5 needs that form, and no valid name
  collides with it, so a second form for storage would only add code.
- **The checks of `Content-Encoding` and of stored hashes on read** are not replaced by a migration. They also decide for files that are edited today, such as a gzip
  file to which a mount appends a member. And a pass could not change retained versions, which `restore` brings back.
- **The rules of format 2 and level 1** stay behind `ReplayRules`, for unapplied entries. The scan that spared a refused write of level 1 its rollback is deleted.

## An attempt to break it

By reading, and with real peers, mounts and S3 endpoints of 0.2.0 beside a development build of 0.3.0.

| found | cause | fix |
|---|---|---|
| If `upgrade finalize` ended after its commit, `rm -r` failed, although `upgrade status` showed level 3. | Clients read the level from the root group, and only the command told the peers. The crash test sent no request of level 3 after that step. | Each voter raises its peer's level to that of its states, which also restores lost `feature-level` files. |
| The same denial is possible during each finalization, and at a peer that has just returned. | A peer cannot tell a level that is not finalized from one that it has not learned. | It answers with its level. The caller retries if it knows a higher one. Trusting the caller's level would let a user finalize. |
| Mixed voters differed after a client had set `heronfs-moved: x`, `heronfs-kept: x` or `+5`. | The typed fields normalized such text, or took it for a user's pair. | A text that the index would not have written stays beside the field. Refusing it could not work: a leader of 0.2.0 accepts it. |
| `credential revoke MACHINE` of 0.2.0 printed "Revoked", and the machine stayed a peer. | That release revokes only files. | The root group refuses that request for a machine's name unless a field of level 3 is set. |
| Nothing noticed a new variant of a request without a level. | | A test compares each variant with the fixtures of each released level. |

No fault appeared in these:

- The comparison with the state machine of 0.2.0: about 200,000 commands as before, and as many with malformed reserved keys once that was fixed.
- A second random program with edits, copies of old versions, quotas, retention and epochs, 90,239 commands. Responses, queries and states were equal at level 2.
  After a switch to level 3 nothing panicked, 0.2.0 decoded each response, and the usage returned to zero when all files had expired.
- A bootstrap beside two peers of 0.2.0, which founds at level 2; then a forced recovery, a rollback of all peers, and a finalization with one peer off.
- Under a mount and an endpoint of 0.2.0: wiped voters of both releases after 3,000 log entries, four crashes of all peers with random releases, a rollback,
  a finalization under a lock, enrollment and a revocation.

`codec::encode` still panics on a set `Since` field. Only a log command passes such a type to it, after the leader has checked the level. A bound on the type cannot
exclude a nested field without a derive on every stored type.
