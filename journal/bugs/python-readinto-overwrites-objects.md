# `readinto` of an array of objects crashed the interpreter

- **Found by** a model that tested the Python package.
- **Symptom:** a segmentation fault.
- **Cause:** the bytes overwrote pointers.
- **Fix:** a buffer whose format has an object is refused.
- **Cost:** none.
- **Tests:** `test_readinto_refuses_an_array_of_objects`.
