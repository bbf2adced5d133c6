# The reader of an uncommitted file never saw another host's appends

- **Found by** a model that tested the mount.
- **Symptom:** 15 s after the append, `read` returned nothing.
- **Cause:** a new file needed no lease, and only a lookup of its name merged it with another client's.
- **Fix:** a read or `getattr` of a new file that has only appends looks its name up if that was not done in the last second. So does the poll of open
  files.
- **Cost:** such a read fails in an outage, like that of a committed file.
- **Tests:** `test_reader_of_an_uncommitted_file_sees_the_appends_of_another_mount`.
