# A concurrent grant of an administrator hid a volume from an owner's user

- **Found by** a model that tested the access controls, with the administrator on a slow link.
- **Cause:** an administrator's list of users replaces an owner's whatever its age, since an owner could state any sequence number.
- **Fix:** the administrator reads the grants again after the registration, and repeats it until they are unchanged. **Cost:** one query.
- **Test:** `grant_of_an_owner_is_listed_at_whichever_step_of_an_administrators_grant_it_runs`.
