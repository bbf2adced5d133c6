# DeleteObjects with a CDATA section deleted another object

- **Found by:** a model that tested the S3 endpoint and the file commands.
- **Symptom:** A delete of `R<![CDATA[&D]]>` deleted `R`.
- **Cause:** `s3s` 0.14.1 drops CDATA sections.
- **Fix:** The adapter expands them in a DeleteObjects after it has verified the checksum.
- **Cost:** One scan of each such document.
- **Test:** `test_keys_pass_through_xml_unchanged`.
