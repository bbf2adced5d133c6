# A forked child could not use the Python package under conda

- **Found by** a model that ran the package's tests with CPython 3.12, 3.14 and 3.15 of conda-forge.
- **Symptom:** the first call of each forked worker raised `AttributeError`, as in release 0.3.0.
- **Cause:** those interpreters are built for a glibc without `memfd_create`, so `os` lacks it.
- **Fix:** the package calls the C library of the host through `ctypes`.
- **Cost:** none.
- **Tests:** `test_forked_child_works_without_memfd_create_in_os`.
