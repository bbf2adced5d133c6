# A running client wrote plaintext after `upgrade finalize`

- **Found by** a model that tested the access controls: an S3 endpoint stored a plaintext object 10 s after `volume encrypt` had exited 0.
- **Cause:** a client learns the level from the reply that allocates a blob, but used spare allocations for 30 s without a call.
- **Fix:** below level 3 it keeps no spares.
- **Cost,** not measured: one more log entry for each small file, in a cluster below level 3 only.
- **Test:** `running_client_encrypts_its_first_write_after_the_finalization`.
