# XML changed keys

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** A listing reported `Icon\r` as `Icon\n`, so `rclone delete` left it. DeleteObjects of `R<![CDATA[&D]]>` deleted `R`.
- **Cause:** `s3s` 0.14.1 writes a carriage return unescaped, which parsers normalize, and drops CDATA sections.
- **Fix:** The adapter escapes carriage returns in XML responses, and expands CDATA sections in a DeleteObjects after it has verified the
  checksum.
- **Cost:** One scan of each such document.
- **Test:** `test_keys_pass_through_xml_unchanged`.
