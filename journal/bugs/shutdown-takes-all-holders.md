# A nightly shutdown makes some files unavailable (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** In simulations, 0.2 to 0.7 files a night are unavailable until a holder returns.
- **Cause:** Repair starts only below 3 copies, and the last three holders can power off within seconds.
- **Fix:** None, and none was attempted.
- **Test:** None; an expected-failure test is still missing.
