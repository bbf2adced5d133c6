# The Python package

Analysis jobs run in containers without FUSE, and each needed an S3 endpoint, a port and keys. The package is the client library behind fsspec.
[docs/python.md](../docs/python.md) has its behavior.

## Fork

A data loader forks its workers from a process that has already listed the dataset. The usual remedy is a new runtime and a new client in the child. Reading the
client and its dependencies showed that this leaves global state that is wrong there:

| state | effect in the child |
|---|---|
| The free list of block buffers, the stream rate, the IDs of `thread_local` | A lock that another thread held at the fork is never released. |
| The wait queues of `parking_lot`, in which tokio's idle threads are listed | They point into the stacks of threads that do not exist, which glibc reuses. |
| `rand::rng()` of the forking thread | It is not reseeded, so all workers would draw the same request IDs. |

| option | verdict |
|---|---|
| Stop the threads before each fork, and reseed after it | Not built. It delays every fork, cannot stop a blocking thread in `getaddrinfo`, and each new global variable of any dependency can break it. |
| Shut the runtime down before a fork | Not built. It would end the parent's uploads. |
| A helper process for each worker | Not built. It costs a copy of each byte, and a protocol. |
| **Load another copy of the library in the child,** from a `memfd` | Chosen. Only glibc is shared, and that handles `fork`. The parent does nothing. |

The objects that the child has inherited are never dropped, because their destructors would deregister sockets from the parent's epoll instance. The child
therefore keeps the parent's descriptors open, so a peer sees the end of such a connection only when the child has ended too.

## When a writer commits

fsspec's own files commit in `close`, and call that from `__exit__` and `__del__`. Overriding those two covers only `with fs.open(path, "wb")`. `fsspec.open`, `TextIOWrapper`,
`GzipFile` and pandas call a plain `close` when their block fails.

| option | verdict |
|---|---|
| Discard in `close` if an `__exit__` is on the stack | It misses the wrappers that are written in C, and `finally: close()`. |
| Discard if an exception is being handled, and return | A false acknowledgement. |
| The same, and raise `OSError` | It replaces the caller's exception, also a `KeyboardInterrupt`. |
| **The same, and raise that exception again** | Chosen. In `__exit__` and `finally` nothing changes for the caller. The cost: `except E: file.close()` fails, and needs `commit`. |

A collected `TextIOWrapper` also calls `close`, but first `_dealloc_warn`, which discards. `fs.open(compression=...)` of fsspec never closes the file under the compressor and relies
on its finalizer, so the writer owns the compressor.

## What fsspec's defaults would have broken

- `isfile`, `isdir`, `walk` and so `find` and `glob` take any `OSError` for absence, so an outage would give an empty dataset. Zarr fills a chunk that is not found, so a
  missing credential file must not be a `FileNotFoundError` either.
- Its read caches would serve bytes beyond the lease. The reader has no buffer in Python; the native module keeps one block, and checks the lease for each call.
- `cat_ranges` opens the file for each range, and could mix versions.
- Its blocking methods leave their coroutine running after Ctrl-C, so an interrupted `rm` would continue in a notebook.
- `mv("d/*", "d/")` copies each file onto itself and then removes it.

## Literal paths

fsspec has one argument for a name and a pattern, and Zarr, pyarrow and its own mapping pass names.

| option | verdict |
|---|---|
| Never expand | It breaks `rm("d/*.tmp")`, and fsspec's suite requires `?` and `[` in copies. |
| A component that exists is literal | Chosen, but not enough: the store that Zarr clears before its first write does not exist. |
| The coroutine `_rm` never expands | Chosen. It covers Zarr 3, also through wrappers. |
| `rm` and `mv` refuse a `[` or `?` that matches other entries | Chosen. Those characters are common in names, and rare in patterns. |
| A subclass of the mapping that passes literal paths | `fsspec.get_mapper` constructs its own class. So for an absent name with `*`, the call looks for these libraries on the stack. |

The stack is also the only way to give Zarr 2 an error that is no `OSError`, without changing the class that every other caller gets.
Following links within a volume was rejected: a removal or a write through one would touch a path that its caller did not name.

Not fixable here: `simplecache::` keeps a local file and calls `put` from its `__exit__`, also after an exception.

## The event loop

Zarr needs coroutines. `pyo3-async-runtimes` completes each future from a thread that takes the GIL, which a computing thread gives up only every 5 ms, and which is unsafe during the
exit of the interpreter. Here tasks append to a queue whose socket the loop polls. A call on an open file runs its future on the calling thread.

## Measurements

All are measured, on 2 cores of a machine whose load average was over 100, with optimized builds without LTO. They are noisy, and the clients alternate.

`python/benchmark.py` reads a Zarr array with zstd from 6 peers on loopback. The figures are medians of 3 runs, with their range.

| chunks | heronfs | s3fs through the endpoint | a local directory | heronfs / s3fs |
|---|---|---|---|---|
| 1,024 of 64 KiB | 1.04 s (0.84 to 1.18) | 7.97 s (6.41 to 8.26) | 0.93 s (0.52 to 1.08) | 0.13 |
| 128 of 1 MiB | 0.71 s (0.65 to 0.79) | 1.40 s (1.18 to 1.89) | 0.42 s (0.36 to 0.72) | 0.51 |
| 16 of 8 MiB | 0.58 s (0.55 to 0.64) | 0.74 s (0.68 to 1.12) | 0.49 s (0.33 to 0.59) | 0.78 |

The target was 0.5. With 8 MiB chunks, Zarr's own decoding prevents it on these cores: a local directory has 0.66. An earlier run, without directory leases, had 0.23, 0.44 and 1.08;
and 0.29 for 8 forked workers that read 4,000 files of 20 KB, 0.18 for 2,000 ranges of 4 KiB, 0.30 for a loop of 1 MiB reads, and 0.47 for one `read()` of 512 MiB.

| change | gain alone |
|---|---|
| Directory leases | 1.22 s to 0.74 s with 64 KiB chunks. They start at the 32nd call, so a job that opens one large file costs the leader no session. |
| `expect_single_pass`, as in `cat` | None beyond the noise for Zarr, and it is too small a cache for strided reads. Not used. |

The main job ran once for each client on a reduced `fast_readers` without faults: 30 peers at 25 Mbit/s, one reader at 250 Mbit/s, and 8 files of 64 to 80 MiB.

| client | slowdown p50 | p99 | total time | median first byte |
|---|---|---|---|---|
| `heronfs cat` | 0.84 | 1.06 | 17.8 s | 0.10 s |
| A new interpreter for each file | 0.93 | 1.10 | 19.6 s | 0.32 s |

The difference, 0.22 s for each file, equals that of the first byte. The import of fsspec and the package alone took 0.115 s there, and a job pays it once.

## Independent test

A tester that wrote none of the package used it against 6 real peers. Each fix has a test, which failed without it.

| bug | fix |
|---|---|
| `sys.exit(0)` in a `with` block discarded the file, and the job exited with 0 and no message. So did the `close` of a generator. | These exceptions become an `OSError`. Storing the file is wrong too: a handler of SIGTERM often calls `sys.exit(0)` between two writes. |
| A transaction stored a text file that was still open without the bytes in its wrapper, so `"hello"` became an empty file. | It fails and stores nothing. |
| `copy(recursive=True)` to an absent volume returned, because fsspec ignores `FileNotFoundError` there. | It raises. |
| A retry of a failed `close` returned, like an acknowledgement. | It raises. A wrapper never passes the retry on, as with a local file. |
| A blocking call hung forever in an `atexit` handler that was registered before the import of fsspec, whose thread had stopped. | The call runs its own event loop. |
| `get_file` turned a local file of mode 0600 into one of 0644, and failed for `/dev/stdout` on a pipe. | It copies the mode, and resolves only the paths of regular files. |
| `mv("d/**", "e")` moved `d` itself, and then failed on its entries. | It moves the children, like `copy`. |

A `close` that raises an ordinary exception again stays: the caller sees the exception, and no call has acknowledged the file.

These were right: 169 pairs of negative and large bounds in `cat_file` and `cat_ranges`; read-only and strided buffers; a resize and a `close` during a blocked `readinto`;
`..`, NUL, surrogates and glob characters in names; `rm` of a volume and of the root; a tree copied or moved into itself; `put_file` of a FIFO and of a `/proc` file;
modes `w`, `x` and `a` with gzip, bz2 and xz; a replaced file after `pickle` and after its lease; `close` during an outage; and a revoked credential.

Not changed: an unclosed file gives no warning at exit if a daemon thread keeps it from being collected.
