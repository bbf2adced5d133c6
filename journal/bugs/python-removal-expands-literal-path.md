# An overwrite by Zarr removed another dataset

- **Found by** a model that tested the Python package as a researcher.
- **Symptom:** writing `scan[1].zarr` removed `scan1.zarr`, and a variable `T [K]` kept its old chunks.
- **Cause:** fsspec expands each `[`, `?` and `*`, and Zarr ignores the error of a pattern without a match.
- **Fix:** a component that exists is literal, and so is every path of `_rm` and of the libraries that pass names. `rm` and `mv` refuse a `[` or `?` that would
  match other entries. [python.md](../python.md#literal-paths) has the options.
- **Cost:** one lookup for each component with such a character. `rm` and `mv` need `glob` for `[` and `?`.
- **Tests:** `test_zarr_overwrites_only_its_own_store_and_chunks`, `test_existing_name_is_never_a_pattern`, `test_ambiguous_removal_or_move_is_refused`,
  `test_absent_key_of_a_library_is_no_pattern`.
