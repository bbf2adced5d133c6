# A mount did not show its own appends after another host had emptied the file

- **Found by** a model that tested the mount.
- **Symptom:** `cat log` had none of the 100 lines that a service on the same mount had appended, and `gzip log` destroyed them without an error.
- **Cause:** The appender keeps its inode after a replacement, and lookups return a new one. Nothing committed the old inode's draft before the `unlink` discarded it.
- **Fix:** A lookup commits the appends through the other inodes of its node, and then asks the index again. A descriptor that is already open sees them at their commit, as on another mount.
- **Later:** That commit [failed the appender in an outage](lookup-fails-appender-in-outage.md), and missed [a writer without `O_APPEND`](replacement-hidden-after-remote-change.md).
- **Cost (reasoned):** Such a lookup takes two commits and a second query.
- **Test:** `test_reader_sees_the_appends_of_its_mount_after_a_remote_truncation`.
