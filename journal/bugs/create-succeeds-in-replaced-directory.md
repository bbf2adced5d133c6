# A mount created a file in a directory that PutObject had just replaced

- **Found by:** a model that tested the clients' fixes.
- **Symptom:** In 13% to 38% of racing rounds, `open` succeeded and `close` got `ESTALE`. The bytes were only in the recovery directory.
- **Cause:** The mount only logged that the [reservation of the directory](object-removes-directory-of-new-file.md) had found it removed.
- **Fix:** The creation fails.
- **Cost:** None known; not measured.
- **Test:** `reservation_of_a_removed_directory_fails`.
