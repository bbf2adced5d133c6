# An open listing refused the name of a removed file

- **Found by** a model that tested the clients.
- **Symptom:** for up to 1 s, `O_EXCL`, `mkdir` and `symlink` got `EEXIST` for a file that another host had removed, while any process had the directory open.
- **Cause:** the listing answered the lookup, and the kernel fails those calls without a further request.
- **Fix:** a listing answers only the process that opened it, and only if `/proc/TID/syscall` shows a call that reads attributes. Without any such answers, `ls -l` [was 15 times slower](../mount-file-model.md#directory-names).
- **Cost:** `find | xargs stat` and similar pipelines ask the index for each file, as does `ls -l` if the daemon may not trace it, or if it waits 0.5 ms for a core. `ls -l` of 2,000 files took 0.41 s, against 0.42 s before, in the one pair of runs on quiet cores; in five others, on a loaded machine, it took 0.6 to 8.5 times as long.
- **Test:** `test_open_listing_does_not_refuse_a_removed_name`.
