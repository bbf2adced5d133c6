# `put -` with a closed standard input emptied the file

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** `heronfs put - PATH <&-` stored an empty version and exited 0, and `cat >&-` exited 0.
- **Cause:** Rust's runtime opens `/dev/null` on a closed standard descriptor before `main`.
- **Fix:** A constructor that runs earlier opens it for the wrong direction, so its use fails with `EBADF`.
- **Considered:** Refusing a `/dev/null` that is open for both directions would also refuse Python's `subprocess.DEVNULL`. A pipe whose
  writer has died cannot be told from one that has ended: the kernel reports only the end, so that still needs `--size`.
- **Cost:** Two `open` calls at each start.
- **Test:** `closed_standard_stream_is_not_an_empty_one`.
- **Related:** That missed [`/dev/stdin`](reopened-standard-input-empties-file.md).
