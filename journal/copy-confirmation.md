# The confirmation of copies separates content from liveness

## Problem

One call had to show two things within 2 s: that a holder has the right content, which costs a seek for each chunk, and that it is alive now. A call that took longer
was repeated under one fixed deadline, while its holder still ran the earlier ones. So [a large write](bugs/large-write-fails-on-spinning-disks.md),
[a cold disk](bugs/cold-disks-count-as-missing-copies.md) and [a long queue](bugs/deep-queue-fails-tree-upload.md) all looked like missing copies.

## Decision

- A holder's first check of a segment has no time limit of its own. It has one call at a time, with at most 64 unchecked chunks, and that is never repeated.
- The client remembers which chunks it has compared. Later calls have digests of only the others, so they cost a `stat` for each chunk. Only replies within 2 s count, as before.
- A newly confirmed chunk restarts the timeout. So does a holder's reply to an earlier call of the same client, because slow checks are served in order.
- An empty call probes a holder with a pending one. A prompt reply means a slow disk, and a late one a congested link or CPU; the client then pauses its uploads.
- A holder runs a check on 4 of its 8 threads once it has proved slow, and ends it with its connection.

No message changes, so holders of 0.3.0 serve the same calls.

## Options

| option | judgement |
|---|---|
| A lifetime of confirmations that grows with the round trip | Rejected: it weakens the bound on their age at the acknowledgement. |
| Awaiting a holder for as long as it answers probes | Rejected: a hung disk answers them, and is withdrawn only after 120 s. |
| A new request that returns a partial result after 1 s | Not built: holders of 0.3.0 would need the bounded calls anyway. |
| Comparing each segment when it is stored | Not built. It would save the 46 s below, but shared chunks need the bounded calls anyway. |
| Round robin among a holder's slow checks | Rejected by reasoning: all would finish at the end, and none would show progress. |

## Measured

3 peers with disks of 150 IOPS and chunks of 64 KiB, on a busy host; one run each.

| workload | 0.3.0 | now |
|---|---|---|
| The commit of 9,000 chunks, of which 2,048 are cached | exit 4, as for writes beside it | 46 s; no write beside it took 3 s |
| A repeated `put -r` of 8 files of 256 chunks | 8 stored again | 0 stored again, 14 s |
| `cp -r` of 24 such files | 24 failed | 0 failed, 41 s |

## Cost (reasoned)

- One round trip for each 64 chunks of a holder, instead of one in all.
- If a chunk's third copy is on a hung disk, `put -r` and an edit wait for the timeout instead of 3 s before they upload it again.
- A disk that needs longer than the timeout for 64 chunks counts as failed.
