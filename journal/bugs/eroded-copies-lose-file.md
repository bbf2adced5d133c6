# Three failures lose a file whose copies have eroded (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** A chunk with 3 copies, one of them silently corrupt, is lost when two peers fail.
- **Cause:** 3 to 5 copies are refilled only after 72 h, and a corrupt copy counts until a read or the scrub finds it.
- **Fix:** None, and none was attempted.
- **Test:** None; an expected-failure test is still missing.
