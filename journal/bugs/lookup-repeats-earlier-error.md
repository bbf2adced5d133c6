# A lookup repeated an earlier `EIO`

- **Found by** a model that tested locks and outages.
- **Symptom:** within 500 ms of a real timeout, the same thread's `stat` failed at once although the cluster answered.
- **Cause:** the error was stored for the kernel's repeat of a failed revalidation, which Linux 7.3 does not make.
- **Fix:** the next lookup asks the index, with a timeout of at most 2 s.
- **Cost:** on Linux 6.1 and 6.8, a call on a cached name fails up to 2 s later in an outage. That is from their source.
- **Tests:** `test_lookup_after_an_outage_does_not_repeat_its_error`.
