# A text writer misplaced the byte order mark

- **Found by** a model that tested the Python package as a researcher.
- **Symptom:** each append in `utf-8-sig` started with a mark, and a file in `utf-16` had none.
- **Cause:** `TextIOWrapper` asks for the position only if `seekable()` is true.
- **Fix:** it is true, and `seek` still fails, as with a `GzipFile`. `zipfile` tries a seek, and so still streams.
- **Cost:** a library that trusts `seekable()` gets an error at its seek.
- **Tests:** `test_byte_order_mark_is_only_at_the_start`, `test_zipfile_writes_an_archive_without_a_seek`.
