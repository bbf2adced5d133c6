# `put` returned without a directory that it could not list

- **Found by** a model that tested the connectors under faults.
- **Symptom:** a recursive `put` of a tree with another user's private directory stored none of its files. It also omitted linked directories.
- **Cause:** fsspec's walk of the local tree omits errors.
- **Fix:** the package lists both sides itself and raises. It follows local links, and refuses a cycle and two sources for one destination.
- **Cost:** none.
- **Tests:** `test_put_fails_for_a_directory_that_it_cannot_list`, `test_put_stores_a_linked_directory_and_refuses_a_cycle`,
  `test_no_source_replaces_another_one`, `test_copied_tree_keeps_its_structure`.
