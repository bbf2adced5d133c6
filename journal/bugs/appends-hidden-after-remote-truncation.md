# A mount did not show its own appends after another host had emptied the file

- **Found by** a model that tested the mount.
- **Symptom:** `cat log` had none of the 100 lines that a service on the same mount had appended, and `gzip log` destroyed them without an error.
- **Cause:** The appender keeps its inode after a replacement, and lookups return a new one. Nothing committed the old inode's draft before the `unlink` discarded it.
- **Fix:** A lookup commits the appends through the other inodes of its node, and then asks the index again. A descriptor that is already open sees them at their commit, as on another mount.
- **Regression of the first fix:** In an outage, a `stat` made that commit fail, and with it the appender. The lookup now probes the index first, and skips the commit after 5 s.
- **After `> log`:** A commit would publish a partial replacement, so readers see the other host's version until the `close`. After such a reader, an `unlink` now fails that draft with `ESTALE` and keeps it for recovery.
- **Cost (reasoned):** Such a lookup takes two commits and a second query.
- **Test:** `test_reader_sees_the_appends_of_its_mount_after_a_remote_truncation`, `test_lookup_in_an_outage_does_not_fail_an_appender`, `test_removal_fails_a_replacement_that_no_reader_could_see`.
