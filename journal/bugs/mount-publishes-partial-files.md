# A mount publishes partial files (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A half-written or empty version can become current, for example with `{ a; b; } > file`, or when h5py opens with
  `w` a file that another host has open.
- **Cause:** The mount commits before the program has finished the file.
- **Fix:** None for these cases; the old version is retained. They were not rechecked after the fixes of the mount.
- **Test:** None; an expected-failure test is still missing.
