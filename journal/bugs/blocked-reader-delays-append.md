# A job that had read a log delayed its appends for 10 s

- **Found by:** a model that tested the [fix for zeros in cached reads](cached-read-returns-zero-for-append.md), which caused it.
- **Symptom:** While that job waited for a page of another file, an append took 10.0 s instead of 0.01 s.
- **Cause:** `/proc` does not tell for which page a thread sleeps.
- **Fix:** Such a sleep delays an append for at most 250 ms, once for each read.
- **Cost:** The wait no longer covers a reader that sleeps for longer.
- **Test:** `test_append_waits_for_a_reader_that_may_hold_the_old_last_page` failed before.
