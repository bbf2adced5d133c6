# Local clusters and tree transfers

## Addresses of local peers

A restarted peer should keep its address, tests may use no fixed port, and 4,000 peers hold about 100,000
connections. With port 0 on 127.0.0.1, the port of a killed peer can go to an outgoing connection or to another test
before the restart. So each peer has its own address in 127.74.0.0/16, and a cluster reserves one port for all of them
by holding a listener on 127.74.0.0. Outgoing connections come from 127.0.0.1 and cannot collide with it.

## Ending the peers with their parent

`PR_SET_PDEATHSIG` fires when the spawning *thread* ends, and tests restart peers from scoped threads. A thread in each
peer that waits on a pipe costs 4,000 thread IDs. One shell leads the peers' process group instead, and kills the group
when its pipe from the parent closes. A test checks this with SIGKILL.

## Resuming a tree

Size and modification time, as rsync compares by default, miss a change that keeps both. The index already has each
file's BLAKE3 hash, so a resumed transfer hashes the local files of equal size. Measured on 10,000 files of 16 KiB in
tmpfs, on a heavily loaded machine: a repeated `put -r` or `get -r` takes 0.4 s. The cost is that resuming a large tree
reads it once.

## What the first real-process tests found

- `put` of an **empty** file with two live peers exited 5, not 4. It has no upload, so its commit was the first request
  that needed three peers, and the abort could not commit either. It now sends an empty log entry first.
- Directory times were wrong twice. The index updates a directory's time with each child, so `put -r` sets them last.
  `get -r` then created empty directories after it had finished their parents, so it finishes the innermost first.
- The demo repaired nothing: a random 4 of 20 peers left every chunk with at least 4 of its 6 copies. The demo now
  kills four holders of one chunk, and the 100-peer test also chooses holders and asserts that pulls and drops happened.
- An unreachable cluster gave exit code 4 after 30.02 s, just over the documented 30 s. Operations now get 95% of
  `--timeout`.
- A benchmark writer that dies closes its pipe, and `put -` cannot tell that from the end of the input. `put --size`
  exists for that. This was found by reading the code, not by a failure.

## Scale of `heronfs dev`

Measured on 20 cores that builds and simulations already saturated, at low priority. 1,000 peers were ready after 101 s,
with 3 threads and 5.8 MiB of anonymous memory each; `put`, `cat` and `fsck` were correct. A run with 4,000 was stopped
at 2,821 peers after 3 minutes: the peers were starved of CPU, and their ring views alternated between stable and
unstable. Starting a peer cost about 0.1 core-seconds up to 1,500 peers.
