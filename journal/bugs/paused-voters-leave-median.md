# A pause of two voters gave the time to a minority of wrong clocks

- **Found by:** a model that tested [the fix for unsynchronized clocks](unsynchronized-clocks-expire-versions.md), of which this is a
  regression.
- **Symptom:** Two right peers of 5 paused for 3 s. The time stepped by 3 hours, and `undelete -r` restored 12 of 20 files.
- **Cause:** The median omitted the last reading of a failed voter.
- **Fix:** It keeps that reading. A new leader has none, which is [another bug](wrong-clocks-prevail-while-right-ones-are-off.md).
- **Cost:** None known.
- **Test:** `time_follows_the_median_of_unsynchronized_clocks_whichever_voters_answer`.
