# A copy to another volume or a restore dropped the headers of an edited file

- **Found by:** a model that tested the clients' fixes.
- **Symptom:** `Content-Encoding` and the stored MD5, which CopyObject had set, were missing afterwards.
- **Cause:** The ID that ties these headers to the content was a hash of the old blobs.
- **Fix:** If the ID differs, the endpoint [checks the stored hashes against the content](upgrade-hides-stored-hashes.md).
- **Cost:** The endpoint reads such a copy once (reasoned).
- **Test:** `test_copy_to_another_volume_keeps_the_headers_of_an_edited_file`.
