# A mapping undid an fsynced write to the same page

- **Found by** a model that tested the mount.
- **Symptom:** 9 to 15 of 100 bytes that one process wrote and synced had their old value while another stored into that page.
- **Cause:** a direct write holds no page lock. The mapping read the old page again before the write arrived, and later wrote all of it back.
- **Fix:** writebacks skip the written bytes until the page is read again, and the write returns only after the page is dropped. Linux 6.1 drops no
  page for a direct write, so this also keeps its cached readers right.
- **Cost:** See [mount-kernel-cache.md](../mount-kernel-cache.md).
- **Tests:** `test_mapping_does_not_undo_writes_to_other_bytes_of_its_page`.
