# `copy` and `cat_ranges` ignored `version=`

- **Found by** a model that tested the connectors under faults.
- **Symptom:** they gave the current content without an error. `rm(version=V)` removed the current file.
- **Cause:** they dropped their other keywords.
- **Fix:** every read honors `version`. A call that cannot honor a keyword that selects or guards data raises `TypeError`.
- **Cost:** none.
- **Tests:** `test_version_is_read_or_refused`.
