# `access` approved every file for a set-user-ID program

- **Found by** a model that tested the mount.
- **Cause:** the request has the real user, but the capabilities came from `/proc`, which does not show the credentials that `access` substitutes.
- **Fix:** if the request's user is not the thread's file system user, only user 0 has capabilities.
- **Test:** `test_modes_permit_what_they_do_locally[set-user-ID root]`.
