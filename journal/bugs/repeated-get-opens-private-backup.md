# A repeated `get -r` opened a backup that its owner had closed

- **Found by** a model that tested the fix for a backup's root, which caused it.
- **Symptom:** after `get -r /v backup; chmod 700 backup`, the next run set the root to 755, and every local user could read a private volume.
- **Cause:** a volume is private through its grants, so its root has the mode 755. The fix applied that mode to a root that `get -r` had created.
- **Fix:** a later run only removes permissions from the root.
- **Cost:** the root stays closed when its source is opened.
- **Tests:** `test_repeated_get_keeps_a_root_closed_that_its_owner_has_closed` failed before. The step that opens the root again left
  `test_repeated_get_follows_the_permissions_of_its_root`, and is now the expected failure `test_repeated_get_opens_its_root_with_the_source`.
