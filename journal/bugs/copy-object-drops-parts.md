# CopyObject dropped the parts of a restored object

- **Found by:** a model that tested [the fix for restored parts](restored-object-loses-parts.md).
- **Symptom:** The copy of an object from `cp` between volumes had an ETag that ended in `-3` and one part, so `partNumber=2` got 416.
- **Cause:** The copy's metadata came from the headers alone, without `heronfs-part-lengths`, while the index kept the ETag.
- **Fix:** CopyObject keeps that key.
- **Cost:** About 50 bytes for each such copy.
- **Test:** `test_copy_to_another_volume_keeps_the_parts`.
