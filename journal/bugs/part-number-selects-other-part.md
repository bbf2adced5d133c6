# `partNumber` returned another part

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** After an upload whose second of three parts was empty, `partNumber=2` returned the third.
- **Cause:** Parts were counted by blobs, and an empty part has none.
- **Fix:** From feature level 2 the index lists up to 64 empty parts in the metadata. If the ETag counts other parts than these and the
  blobs, as for an earlier object or a copy, the object has one part.
- **Considered:** Refusing an empty part, as S3 does unless it is the last, would leave existing objects wrong.
- **Cost:** Such an object cannot be fetched in parallel by part number.
- **Test:** `test_part_number_never_selects_another_part`.
