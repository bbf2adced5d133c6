# `cp -r` into a parent overwrote its own source

- **Found by** a model that tested the clients.
- **Symptom:** `cp -r /data/t/run /data/t`, where `run` contains a `run`, exited 0, and the outer files' content was at no path.
- **Cause:** only a destination below the source was refused.
- **Fix:** an entry whose destination is in the source fails.
- **Cost:** none.
- **Tests:** `test_copy_into_a_parent_replaces_no_file_of_its_source`.
