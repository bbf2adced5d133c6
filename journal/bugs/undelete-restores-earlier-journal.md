# `undelete -r --within` restored an earlier run's SQLite WAL

- **Found by** a model that tested the index's restores. 9e1822f has it too.
- **Symptom:** Two runs of a job were each removed by `rm -r`. The first one's WAL returned beside the second one's database, which then had the first one's rows.
- **Cause:** No journal that `rm -r` had removed counted as stale.
- **Fix:** That exemption needs the same command to have removed the database too.
- **Cost:** None.
- **Test:** `undelete_omits_the_journal_of_an_earlier_recursive_removal`, which failed before.
