# Unreleased builds of one wire version are incompatible (not changed)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** By reading, builds from both sides of c58b076 or 5cb6489 cannot run together.
- **Cause:** Queries were renumbered, and lock commands added, without a new version.
- **Fix:** None: no release contains the earlier forms.
- **Test:** None.
