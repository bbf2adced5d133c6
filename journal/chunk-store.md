# Chunk files

## Problem

A peer holds about 22,000 chunks of 4 MiB, or many more tiny ones. It must know them all soon after it starts, must
never advertise a chunk that a power cut could take away, and must not make a 1 KiB chunk cost several fsyncs.

## Options

Only the chosen design was built. The others were rejected by counting system calls, not by measurement.

| question | chosen | rejected, and why |
|---|---|---|
| Where the hashes go | A trailer. The data is page-aligned at offset 0, the length need not be known in advance, and a tiny chunk is one `write`. | A header, as first planned. It must be padded to keep alignment, which doubles a tiny file, and written last, with a seek. |
| Directories | One flat directory: two fsyncs per chunk. | One per blob: a tiny file also pays a `mkdir`, a third fsync and a 4 KiB directory. |
| Used space at start | The length is in the file name, so `readdir` suffices. | `stat` per file reads 22,000 inodes in hash order from a cold disk. A manifest is a second source of truth that a crash or an old disk can contradict. |
| Segment metadata | One append-only log with no fsync per update. | A file per segment doubles the files and fsyncs of tiny files. Losing the fill state costs only copies above the minimum. |
| Packing tiny chunks | Not done. | It needs compaction and its own recovery. |

## Measured

`cargo run -p heronfs-store --example measure_store DIRECTORY`, test build, ext4 on a virtual disk, one run on a
32-vCPU machine that was also compiling:

| chunk | threads | commits/s |
|---|---|---|
| 1 KiB | 1 | 886 |
| 1 KiB | 16 | 2,341 |
| 4 MiB | 1 | 73 |
| 4 MiB | 4 | 196 |

Opening a store of 22,000 chunks and building its inventory took 28 ms with a warm directory cache. A cold start was
not measured.

## Testing the fsyncs

A file-system trait with a crash model would test the model's calls, and would add an abstraction to the product for
one test. The test binary overrides the C library's `fsync` and `fdatasync` instead, records the file content or the
directory entries that each real call covered, and can fail either call.

Removing the `fdatasync` of the data fails two tests, and so does removing the fsync of the directory.
