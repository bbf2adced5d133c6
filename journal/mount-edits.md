# Edits through the mount

**Problem.** Any change committed the whole file. Setting one attribute of a 4 GB HDF5 file cost a download and an upload of
4 GB, about 170 s at 200 Mbit/s (computed), and retention kept each copy for 7 days. A program that streams a file and then
rewrites its header, as h5py, mrcfile and zipfile do, was uploaded twice or only at `close`.

## What a version shares

| option | why not |
|---|---|
| Whole blobs, with new files cut into many | Needs no new entry type, but a header edit still sends a whole blob, and each blob adds a holder set that the file depends on. |
| Single chunks, with a reference count each | Holders reclaim by blob, and a chunk's hash depends on its offset in its blob. 4 MiB for each edited byte. |
| Aligned 64 KiB blocks | Needs a read of the base for each partial block: 128 MB for 2,000 writes of 4 KiB, against 8 MB. |
| **Byte slices of the base's blobs and of one new blob** | Chosen. |

Only the last was built. `Entry::blobs` still lists each blob once with its full length, so reference counts, capabilities,
`fsck` and reclaim did not change, and the slices are a new variant of `EntryKind`, so stored entries did not either.

The reused chunks are confirmed on 3 live peers before the commit. A first check, with a timeout of 3 s, decides whether to
reuse at all: otherwise a chunk that awaits repair would fail a commit that a whole upload could have saved.

## Bounds on fragmentation

A blob is dropped from the file below half of its bytes, which bounds the space at twice the size. From 8 blobs on, those below
twice the size of the new one are merged. The usual rule, to merge blobs no larger than the new one, never merges appends that
shrink slowly; the test has that case. 4,096 appends upload under 8 times their size (simulated).

## Results

| measured | before | after |
|---|---|---|
| 2,000 random writes of 4 KiB and `fsync`, 512 MiB file, writes/s | 575 (loaded) | 11,604 and 9,533 (idle); MooseFS 4,250 |
| h5py `r+` on 1 GiB: one attribute and 256 rows, idle | not measured | 0.24 s; writing the file takes 3.3 s |

A random test of three writers with `fsync`, truncations and gaps, a retention of 0 s, one spool of 3 MiB and 2 of 9 peers
killed made 976 commits. Each was compared through a second mount; none differed, and no sampled version had over 9 blobs.

## What failed

- **Equal blobs no longer mean equal bytes.** A read that starts on a follower's answer was confirmed by comparing the blob
  lists. After a truncation, it could deliver the older version's bytes. A review found it; the random test had not.
- A copy by `copy_file_range` treated its source as its own base, so its `close` failed if the source had been removed. The same
  review found it. A retained source now suffices.
- Only the mount confirmed shared chunks. With 4 of 6 holders paused, `cp`, `restore`, CopyObject and CompleteMultipartUpload were
  acknowledged on 2 live copies. They now use the same check, and were acknowledged on 3, after the repair.
- S3 reported each slice as a part, while the ETag said that there was one.
- Streaming more files exposed them to outages that they had survived in the spool. An upload that fails before the commit is
  now repeated from the spool.

## Costs

An edited file has no whole-file hash, because BLAKE3 subtrees cannot move between offsets. Overwritten bytes stay on disk
while their blob is shared.
