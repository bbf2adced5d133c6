# `put /dev/stdin` with a closed standard input emptied the file

- **Found by:** a model that tested [the fix for `put -`](closed-standard-input.md).
- **Symptom:** It stored an empty version and exited 0.
- **Cause:** The path opened the `/dev/null` that reserved the descriptor again, for reading.
- **Fix:** A closed descriptor becomes an unconnected socket, which cannot be opened again.
- **Cost:** None known.
- **Test:** `closed_standard_stream_is_not_an_empty_one`.
