# Exact outcomes of a write

**Problem.** Exit code 4 promises that a write never becomes visible. A commit whose reply is lost cannot promise that, and
reporting 5 for every timeout would make 4 useless.

**Choice.** `IndexCall` counts the attempts that may have reached a log. With none, the error is 4. Otherwise the last quarter
of the timeout goes to an abort with the same request ID, whose committed answer decides. Only silence after that is 5.
A linearizable read within the second before the commit turns most outages into 4 before anything is sent. It does not catch a
3-voter group with 2 live peers, which reads but cannot acknowledge: a `mkdir` there exits 5.

**Confirming copies.** Reusing the upload's acknowledgements when they are young would save one round trip for a small file.
Rejected: a holder can die in any window, and the check is one parallel call. Confirmations expire after 2 s, so that three
holders that were never alive together cannot add up.

**Blob IDs ahead of need.** Refills double from 1 to 64, so a single `put` leaves no spare and a run of small files costs one log
entry for each file instead of two. Its gain was not measured alone.

**What failed.** The timeout first counted only whole stored chunks. On a link of about 1 MB/s the chunks in flight shared the link,
none finished in 30 s, and a healthy write failed. Bytes that reach a holder now count. Measured after the change: 20 MiB at
4 Mbit/s succeeds, in 129 s against 44 s of link time, because holders were judged slow and chunks were sent again.
