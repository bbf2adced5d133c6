# A text writer misplaced the byte order mark

- **Found by** a model that tested the Python package as a researcher.
- **Symptom:** each append in `utf-8-sig` started with a mark, and a file in `utf-16` had none.
- **Cause:** `TextIOWrapper` asks for the position only if `seekable()` is true.
- **Fix:** it is true only for that constructor, which calls `readable()` first within the same instruction. `seek` still fails.
  A first fix made it always true, as for a `GzipFile`. A model that compared the package with release 0.3.0 found that PyAV then could not write WAV or FLAC.
- **Cost:** native code that makes both calls, and trusts the answer, gets an error at its seek.
- **Tests:** `test_byte_order_mark_is_only_at_the_start`, `test_zipfile_writes_an_archive_without_a_seek`, `test_writer_does_not_claim_to_be_seekable`.
