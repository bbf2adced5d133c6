# A `stat` in an outage failed the appender of a log

- **Found by:** a model that tested [the fix for hidden appends](appends-hidden-after-remote-truncation.md), of which this is a regression.
- **Symptom:** With one peer of 3 off, `stat` of a log that another host had once emptied took 29 s. The service's next `write` got `EIO`, and its line was only in the recovery directory.
- **Cause:** The lookup committed the appender's draft, and the refused commit failed it.
- **Fix:** The lookup probes the index first, and skips the commit after 5 s.
- **Cost:** Such a `stat` takes 5 s in an outage.
- **Test:** `test_lookup_in_an_outage_does_not_fail_an_appender`.
