# A cached read rarely returns a zero for an appended byte (open)

- **Found by:** a model that reviewed the tests.
- **Symptom:** Beside a truncating `open` or the writeback of a mapping, `sendfile` gave a zero as the last byte. [The runs](truncating-open-shows-zeros.md) are few.
- **Cause:** Unknown.
- **Fix:** None was attempted.
- **Test:** `test_writeback_of_the_last_page_shows_no_zeros_for_an_append` failed 1 of 19 runs under load, too rarely for a strict expected failure.
