# A host whose clock restarted at 1970 refused every certificate

- **Found by:** a model that tested the core, by chance under random clock steps.
- **Symptom:** The peer stayed isolated, and after a power cut it kept a cluster of 5 down.
- **Cause:** Certificates are valid from 1975, the default of the library.
- **Fix:** Verification takes an earlier time for 1975, which also covers existing credentials.
- **Cost:** Like any slow clock, such a host accepts an expired credential.
- **Test:** `new_certificate_is_valid_on_a_clock_that_is_a_year_behind_or_ahead` failed at 1970 before.
