# A list of empty strings decodes to 24 times its size (open)

- **Found by** a model that read the decoders for [fuzzing](../fuzzing.md).
- **Symptom:** computed, not run on a peer: a modified client's request of 1 MiB takes 24 MiB while it is handled.
- **Cause:** An empty string takes 1 byte on the wire and 24 in memory, and only batches have a limit on their length.
- **Attempts:** None was built. A limit on each list would pass the test and not fix the bug: a batch of 256 mutations with 2,048 empty names each is within every limit,
  and takes 12 MiB for 0.5 MiB on the wire. Names of one byte take even more memory. A fix needs one budget for all allocations of a message, which serde does not offer, or a
  list type that keeps its names in one buffer. The limit of 1 MiB for a user's message bounds each request.
- **Test:** `long_list_of_empty_strings_does_not_decode`, expected to fail.
