# Dashboard

The peers' copy histograms are cheap to sum, but no peer gossips about a chunk whose holders are all off.
A page built on them alone shows green while files are unreadable. The first plan, mapping the peers'
segments at risk to paths, had that flaw. The dashboard therefore also runs `fsck` in a loop of its own,
again whenever membership changes or anything is at risk, and never for more than half of the time.

The crawl had 64 calls in flight and a 3 s timeout: 800 silent peers would cost 37 s (computed). With 512,
the time from the start of the crawl to 4,000 peers drawn in Chromium was 2.5 to 2.7 s, and 7.5 s with a
fifth of the peers silent (3 runs each, test build, loaded machine). These are measured against stub peers
with real sockets and TLS, not against real peers:
`cargo run -p heronfs-dashboard --example synthetic_ring -- 4000 20`.

Against 4,000 real peer processes with 26,407 files, on one loaded machine, the time from the start of the
command to all peers drawn was 2.68, 1.51 and 1.51 s, and a reload took 0.33 to 0.54 s:
`python tests/benchmark_dashboard.py --peers 4000`. The first `fsck` was still running then, so the page
said "Checking the files" in place of the files at risk. Its duration was not measured.

Other users of a workstation can reach a loopback port. A token for the whole page was the alternative;
only file names need one, so the bare address still shows the rest.

## Unknown is not healthy

The page changed only when a survey failed, and a survey failed after the client's 30 s timeout. Each result now has an age,
and the page treats one above 3.5 s as unknown. A check of the files is too slow for that rule, so it is valid until a crawl sees
a peer stop, restart, withdraw a chunk or gain a warning. The histogram counts uploads in progress, so it only starts a check, or
warns after 30 s without an upload.

| measured once in Chromium, 8 peers, loaded machine | the page changes after |
|---|---|
| All peers paused | 3.8 s |
| All peers killed | 3.3 s; every total is unknown after 4.3 s |
| All chunk files deleted | 2.5 s; "1 file unreadable" after 3.5 s |

One unreachable peer would make each crawl last 3 s and the figures alternate with "unknown". A peer that missed a crawl
therefore gets 0.5 s in the next. With 4,000 stub peers, 30 of them silent, the peer count stayed current for the 18 s observed.
With constant churn and a long check, the headline is often gray. That was not measured on a large cluster.

A client kept each control connection for 60 s. With `ulimit -n 64` and 200 peers, the crawl reached 51 and `fsck` counted 2 or 3
copies of chunks that had 6. Limiting the concurrency does not help with that. The pool now closes its oldest idle connections, and
both commands are right on 400 peers under the same limit.

## A repair that the chart missed

CI failed with an empty repair chart. The rate was the difference between two answers of a peer, so a peer that joined and pulled
9 MiB between two crawls contributed nothing. That was a fault of the product, not a race of the test: the same hides the first
seconds of every new peer. A first answer now counts from the start of its process. The test also accepts kB/s, because on a loaded
machine that start can be many seconds ago; a unit test has the exact rates.

## Checking only what a lost peer held

Each loss of a peer repeated the whole `fsck`, so the page of a large volume was never green.

| option | verdict |
|---|---|
| The holders of each range of paths | Small, but a rename moves a file into a range that is not checked again. Not built. |
| The holders of each segment (chosen) | About 100 bytes for each: 27 MB for 60 TB, and 350 MB for 600 TB with 50 million packed files (calculated). |

A confirmation stays valid while its peer answers every crawl and its counters show no restart, withdrawal or drop. The drops matter: without them, three recorded holders could have moved a chunk
to the peers that were then lost. So a segment with 3 valid confirmations has 3 copies, and the loss of one of 6 holders needs no question at all.

The index cannot list the files that are newer than a version, so a volume that has changed is listed again. Its holders are asked only about the new segments.

Measured once, with 260,000 files on 10 peers: the first check took 5.6 s. After the crawl had missed one paused peer, the result was valid again in 0.2 s; after 4 of the 10, in 5.5 s.
