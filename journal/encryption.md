# Encryption of blobs

A stolen workstation had the plaintext of its chunks and of its cache. The design is in `docs/architecture/encryption.md`. All figures are measured on
3 cores of an AMD EPYC with VAES and AVX-512, beside other jobs, with aws-lc-rs 1.20.

## The cipher

The estimate assumed that CTR is cheaper than GCM, because it has no GHASH. That is wrong for aws-lc on this processor: only its GCM has 512-bit code.

| GB/s on one core, in the processor's cache | 4 KiB | 64 KiB |
|---|---|---|
| AES-256-CTR, in place | 6.6 | 6.8 |
| AES-256-CTR, to another buffer, with a new key schedule for each call | 5.4 | 6.6 |
| AES-128-CTR, in place | 8.5 | 9.5 |
| AES-256-GCM, to another buffer | 9.0 | 13.1 |
| The same with a new key schedule for each call | 6.4 | 12.6 |
| AES-128-GCM, to another buffer | 9.9 | 13.7 |

So the counter blocks are those of GCM, and either implementation gives the same bytes. GCM cannot start inside a block, so a short range uses CTR, as does a
processor without VAES. The tag never leaves the function, so it reveals nothing. AES-128 gains 5% with GCM, which does not pay for the shorter key. A key schedule
for each block costs 4%, and in return no cipher state is cached: a version of 10,000 parts has only its 10,000 keys.

Storing the GCM tags was rejected. They would change lengths and offsets, and the hash tree already authenticates each block.

## What it costs

One build, with a temporary switch that skipped the key; 3 peers on tmpfs; the client's processor seconds for each GB, as the median and the range.

| | plaintext | encrypted | difference |
|---|---|---|---|
| `cat`, 240 MB | 0.66 (0.47 to 0.99) | 0.83 (0.67 to 1.24) | +26% |
| `cat`, 480 MB | 0.60 (0.49 to 0.90) | 0.82 (0.64 to 1.11) | +37% |
| `put`, 240 MB | 1.53 (1.31 to 1.58) | 1.86 (1.73 to 1.90) | +22% |
| `put`, 480 MB, striped | 1.30 (1.18 to 1.39) | 1.36 (1.31 to 1.40) | +5% |

The estimate for a reader was +20% of 1.01 s. The absolute cost is about that, 0.17 to 0.22 s, and the share is larger because this processor reads more cheaply.
A profile of 2.4 GB has 7,250 samples for plaintext and 9,250 with encryption. Of the additional 2,000, the cipher has 1,134, which is 0.094 s for each GB
against a bound of 0.076 s from the table. Zeroing new pages has 420, probably because the slower consumer leaves more read-ahead in memory.

What stands in the way of less: the cipher is a second AES pass beside TLS, on the consumer's thread, which bounds one stream at about 10 GB/s. Decrypting in place on
the verifying threads would save the output buffer, but the block cache and other readers need the ciphertext.

A writer hashes twice, the plaintext for `b3sum` and the ciphertext for the index. A striped blob did that already, so there only the cipher is new.

## Where the key is

| option | for | against |
|---|---|---|
| In each entry's extent | No further record to read at an open. | A copy in every version, stored outcome and listing: 33 more bytes for each listed file, and a key that outlives its last version in the outcomes. |
| **In the blob's record** | One copy, deleted with the blob. | One read for each blob at an open. |

## How a writer learns that it must encrypt

The first plan used the query with which a client decides to stripe. That gives up after a short timeout, which is harmless for striping, and would have stored
plaintext whenever the root index was slow. Every reply of an index now states its feature level. A chunk that is ready before the first reply waits for the allocation,
which it needs anyway. The same field made the root query for packs unnecessary.

## Converting old data

| option | result |
|---|---|
| Commit each file again | New version numbers and times, no retained or snapshot versions, and copies no longer share a blob. |
| Visit every record with an entry, and rewrite its extents | Six kinds of records, whose counts for the quota, superseded versions, parts and blocks are all by blob ID. A rename moves a record behind the cursor. A blob with a million references needs many commands, with both blobs charged meanwhile. |
| **One record that forwards the blob** | One command for each blob, whatever refers to it. It costs one more read for each converted blob in a reply, for good. |

The counter is the stored offset and not the content's, so the conversion copies a blob without knowing its striping, which only the entries have.

Keeping the original for an hour is not enough for a mount, whose open files last for days. A renewal therefore names the replacement, and a reader moves to it.

S3 derives the ETag of an edited file from its blob IDs, so replies also have the original's ID.

A cluster of 0.2.0 with 10,000 files of 4 KiB and one of 300 MB was upgraded, and the command was killed after 2 s. The repeat converted the other 7,831 blobs, 317 MiB, in
7.4 s; a `get -r` of the tree took 4.3 s. Both ran in a debug build, on the same 3 cores as the 3 peers. The export of its 81,484 records had 7.0 MB and took 0.2 s, and Debian's `age` decrypted it.

The history checker found no violation in runs of 12 s, 60 s and 60 s, with 4,356 operations, while the conversion ran under faults. The test of open files fails with
"discarded during the read" if a renewal ignores the replacement.

## Export and import

| question | options | choice |
|---|---|---|
| What is exported | A listing through queries; the records | The records. A listing is not of one instant, and lacks retained versions, snapshots and the counters that keep IDs unique. |
| The file | age; HPKE and a chunked AEAD from aws-lc | age. Its `age-keygen` and `age --decrypt` work without heronfs, and it detects truncation. It adds a second provider of cryptography, which only these two commands use. |
| Starting the epoch | Apply it to the imported state; run the forced recovery | The forced recovery. Otherwise the imported state would differ from that of a returning voter at the same log position. |
| The imported configuration | The original voters; only the importing peer | Only that peer. With the original voters, two wiped peers at their old addresses could complete an ordinary recovery, which starts no epoch. |
| A signature | By the administrator; none | None. An expired or revoked signer must not prevent a restore. Whoever has the public key can therefore forge an export. |

The fuzz target `index_export` ran 11 million inputs in 2 minutes, and `namespace`, with `ReplaceBlob` in its seeds, 44,000. Neither failed. Each record has a checksum, so the first
rarely gets a changed record past the validator. A record with a valid checksum and inconsistent content is imported, as it would be in a Raft snapshot.

## Independent review

A model that had not written the code read it against the design, and ran the experiments below. It found no reuse of a key and counter, and no wrong plaintext.

| question | finding |
|---|---|
| Can a key and counter encrypt different bytes? | No. One `ChunkSender` owns a key, takes each stored index once, and reads its source once for it; retries send that ciphertext. Edits, parts, packed files, queued commits, recovery files and conversions each start a new sender, and no key is stored before the commit. `hash_stored_chunk` does encrypt local bytes with a stored key, but only a hash leaves it, and that stays in the process. |
| Can a key be dropped from a commit? | No. A set key makes the request one of level 3, which a leader below that level refuses. |
| Can ciphertext be delivered, or be decrypted twice? | No. Blocks leave the exchange at two places, `deliver_block` and `get_cached_pieces`, and each takes the blob ID and its key together. Sibling prefetch, the mount and S3 only see their output. A missing key is an error. Leased pages and opens substitute replacements before the reader's level is checked. |
| Does `Reply::list_blobs_mut` miss a reply? | No. Its wildcard arm covers only replies without extents, and those that substitute their own. A new variant with entries must be added by hand. |
| Who gets a key? | Opens, renewals and leased pages, after the check of the grant; voters; and an administrator's export. A storage peer may send none of those requests. `Debug` omits keys and exported pages, and no log statement prints a message. |
| Is a key discarded? | Its only record is deleted with the last reference, and a replacement's with the original's. Logs, free pages and exports keep it, as `security.md` states. |
| Roles | The transport checks a storage peer's requests against one list of permitted ones, and the index service refuses every group request but `GetStatus` to all but administrators. `ReplaceBlob` and `ListPlaintextBlobs` need an administrator. |

| experiment | result |
|---|---|
| Two concurrent conversions of 484 blobs from a client of 0.2.0, at retention 0, beside three mounts, edits, copies, a snapshot, `sync --checksum`, `check` and `fsck` | No wrong byte, and no plaintext 30 s after the start. **`fsck` reported a file as unreadable** in 1 of 43 runs: it had listed the original. It now checks the replacement. |
| Release 0.2.0 on converted files: `cat`, `cp`, an edit, an append, a file that was open before | Each fails, and changes nothing. |
| An import that stops after its last page, of a volume with snapshots | It serves nothing, and a repeat restores the snapshots. |
| The same after 3 of 5 disks were lost, and then the other 2 voters return | **An ordinary recovery succeeded,** without an epoch and without a write that only the lost disks had. The import had turned the third empty disk into an old one. A member now reports that its state is imported, and counts as empty. |

`cargo deny check` passes for licenses, bans and sources. Its advisories were not checked, because their database was unreachable.
