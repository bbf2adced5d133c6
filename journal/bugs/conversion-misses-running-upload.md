# `volume encrypt` exited 0 beside a running plaintext upload

- **Found by** a model that tested the access controls: a `put -` that began before `upgrade finalize` committed 48 MiB of plaintext afterwards.
- **Cause:** the command listed only live blobs.
- **Fix:** from level 4 the index marks each allocation. The command counts the pending blobs without the mark, and exits 1 while one is left.
- **Rejected:** refusing the commit would end an instrument's stream of hours, whose chunks are plaintext on the disks either way.
- **Cost:** an upload that began at level 3 counts too, and that of a killed client counts for up to 10 minutes. The archive of format 2 has such an upload, so its test of the conversion now expects exit code 1 and 0 remaining bytes.
  The history under faults leaves such uploads too, and accepts the same result. Ending silent uploads sooner would fail a live stream that misses one keep-alive.
- **Test:** `conversion_is_incomplete_while_an_upload_from_before_the_finalization_runs`.
