# One rejecting seed in an outage gave "permission denied"

- **Found by:** a model that read [the fix for uploads](rejecting-seed-ends-upload.md).
- **Symptom:** While the other seeds were off, one of another cluster or with a wrong clock ended each command at once with exit code 6, whatever its `--timeout`.
- **Cause:** Any rejection was final if no peer answered.
- **Fix:** It is final only if a second seed rejects too, or no other seed has its address family. Otherwise the command waits as in any outage, and its error names the rejection.
- **Cost:** A bad credential fails only after `--timeout`, as unavailable, if just one of several seeds is on.
- **Test:** `rejection_by_one_seed_in_an_outage_is_not_final`.
