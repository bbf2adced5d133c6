# An open listing refused the name of a removed file

- **Found by** a model that tested the clients.
- **Symptom:** for up to 1 s, `O_EXCL`, `mkdir` and `symlink` got `EEXIST` for a file that another host had removed, while any process had the directory open.
- **Cause:** the listing answered the lookup, and the kernel fails those calls without a further request.
- **Fix, in part:** a listing answers only the process that opened it. That process still has the bug: a lookup does not name its system call, and without the listing `ls -l` [was 15 times slower](../mount-file-model.md#directory-names).
- **Cost:** `find | xargs stat` and similar pipelines ask the index for each file.
- **Test:** `test_open_listing_does_not_refuse_a_removed_name`, whose second case is expected to fail.
