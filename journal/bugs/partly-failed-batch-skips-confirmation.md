# A slow batch with one failed file skipped the second confirmation

- **Found by** a model that read the write path. It was not shown on real processes.
- **Symptom:** if one mutation of a batch failed, as in `put -r`, and the commit stalled, the other files were acknowledged although their holders had failed meanwhile.
- **Cause:** the [second confirmation](holder-fails-before-commit.md) ran only if all mutations succeeded, because the chunks of a failed one may be reclaimed.
- **Fix:** it then covers the blobs of the committed entries.
- **Cost:** one more round trip after such a commit; not measured.
- **Test:** `stalled_batch_with_a_failed_mutation_confirms_the_chunks_of_the_others_again` failed before.
