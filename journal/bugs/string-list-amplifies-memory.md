# A list of empty strings decodes to 24 times its size (open)

- **Found by** a model that read the decoders for [fuzzing](../fuzzing.md).
- **Symptom:** computed, not run on a peer: a modified client's request of 1 MiB takes 24 MiB while it is handled.
- **Cause:** An empty string takes 1 byte on the wire and 24 in memory, and only batches have a limit on their length.
- **Attempts:** None. The limit of 1 MiB for a user's message bounds each request.
- **Test:** `long_list_of_empty_strings_does_not_decode`, expected to fail.
