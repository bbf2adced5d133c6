# HeadObject failed while the holders of an edited object were off

- **Found by:** a model that tested [the check of encodings](upgrade-hides-content-encoding.md), of which this is a regression.
- **Symptom:** It waited for `--timeout` and got 503, although the index answered.
- **Cause:** The check reads the first bytes of the object.
- **Fix:** The endpoint omits the header after 3 s.
- **Cost:** Such a response lacks `Content-Encoding`.
- **Test:** `test_head_of_an_edited_object_needs_no_chunk`.
