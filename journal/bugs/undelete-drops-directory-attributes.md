# `undelete -r` reset the attributes of implicit directories

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A parent that `put` had created and `chmod 700` had closed came back with mode 0755.
- **Cause:** An implicit directory was left to its restored children, which create it with default attributes.
- **Fix:** Its attributes are set afterwards, and it stays implicit.
- **Cost:** A lookup and a write for each directory.
- **Test:** `test_directory_that_put_created_as_a_parent_returns_with_its_mode` failed before.
