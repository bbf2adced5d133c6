# Keeping the kernel's cache in step

**Problem.** The daemon changed a file's bytes or length without the kernel: it followed an append, moved under a lock, or applied a direct
write. Reads returned a page's padding, writebacks undid writes, and opens kept an old length. [bugs/](bugs/) has each case.

## What the kernel does

From the source of Linux 6.1, of 6.12, and of the notifications in a later snapshot. Only 7.3 was run, and the source of 6.8 was not read.

| fact | consequence |
|---|---|
| A reply with a new length sets it first, zeroes the rest of the last page, and then drops the pages. | No reply may raise the length of a file that has pages. |
| It discards the attributes of a reply that another reply, a write or a notification has overtaken. | No lookup or `getattr` is certain to deliver a length. |
| An invalidation leaves the length. A store raises it, before it locks or copies anything. | Only a store raises it reliably, and only a reply lowers it. |
| An invalidation waits for locked pages and writes modified ones back. A truncation suspends writeback. | Page reads and writebacks never wait for one, and a truncation only with a timeout. |
| 6.1 drops no page for a direct write, and refuses shared mappings of a descriptor with direct I/O. | The daemon drops them itself. |
| Those two versions write back a copy of a page, which can arrive after the page is dropped. | Only a new read makes a stale range current again. |
| 7.3 zeroes a page beyond the length when it writes that page back (observed). | A read of the last page waits for the raise, or makes one if a write has not returned yet. |
| `read` and `sendfile` get a page before they read the length, and an invalidation does not wait for them. | A raise waits until the known readers have run. |

## Options

| option | result |
|---|---|
| A new inode for each append (not built) | `tail -f` on a cached file would fail. |
| Cached writes ([built later](page-cache.md)) | They carry no lock owner, and split appends at page boundaries. |
| Drop the page, then move the version (not built) | A fault in between loads the padding again. |
| Store the true last byte to raise the length (not built) | It must be fetched first, and can land on a later write or truncation. |
| **Record every change, skip stale bytes in writebacks, and store a byte from an unreadable address** | Chosen. The kernel raises the length and then fails the copy, so no page changes. That order is no documented interface; `test_lock_gives_appends_the_current_end` would show a change. |

## What the concurrent test found

`tests/concurrent_mounts.py` passed only after three more fixes: the zeroing by a writeback, a shorter file under a lock, and zeros for a follower.
Two runs of 600 s then passed with 4,798 and 4,802 acknowledged appends, and one on later code with 1,896, on a loaded machine.

## An unconfirmed race

[The reply to a `getattr`](bugs/attribute-reply-zeroes-append.md) can raise the length of a file that gets its first page just afterwards.

## Costs

A followed append costs two round trips to the watchdog. So does a direct write that extends a file with cached pages while it has a reader, and a write
into a cached page costs one. A file without cached pages pays nothing, and one without readers pays once. [costs-of-fixes.md](costs-of-fixes.md) has the rates.
