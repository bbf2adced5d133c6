# An S3 listing changed a carriage return in a key

- **Found by:** a model that tested the S3 endpoint and the file commands.
- **Symptom:** A listing reported `Icon\r` as `Icon\n`, so `rclone delete` left it.
- **Cause:** `s3s` 0.14.1 writes a carriage return unescaped, which parsers normalize.
- **Fix:** The adapter escapes carriage returns in XML responses.
- **Cost:** One scan of each such document.
- **Test:** `test_keys_pass_through_xml_unchanged`.
