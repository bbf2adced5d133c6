# Under the packaged unit, the cache of a host missed warm files

- **Found by:** A model that reviewed the code.
- **How it showed:** With the unit's seccomp rule and a busy disk, 3 reads of a cached file fetched over twice its size.
- **Cause:** `RestrictSUIDSGID=yes` makes `openat2` fail, which the cache and the store use to open a file only if that needs no disk.
- **Fix:** The unit no longer has that setting. A fallback to `openat` would make the threads that serve reads wait for a busy disk.
- **Cost:** A compromised peer can set the set-user-ID bit of files in its own directories.
- **Test:** `test_unit_has_no_setting_that_makes_openat2_fail`.
