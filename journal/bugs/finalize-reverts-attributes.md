# `upgrade finalize` reverted a concurrent `chmod`

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A file that was being converted had its earlier mode and time again.
- **Cause:** The conversion committed the attributes that it had read, and a change of attributes keeps the version that its
  condition names.
- **Fix:** It sends no attributes. A commit to a node keeps the mode and metadata, and from level 2 an append of no bytes keeps
  the time.
- **Cost:** None.
- **Test:** `append_of_no_bytes_keeps_attributes_that_changed_since_its_base` failed before.
