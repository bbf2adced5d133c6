# A bare `raise` stored a partial file

- **Found by** a model that tested the Python package as a researcher.
- **Symptom:** a text file was opened in an `except` block, and that exception was raised again inside its `with` block. The partial content replaced the old
  version.
- **Cause:** `close` compared only the identity of the exception with the one at the open.
- **Fix:** it also compares the handlers that are running, from the exception tables of the stack. The text file of `fs.open` passes the exception of its
  `__exit__` on.
- **Cost:** a file that is opened in a handler reads the stack twice.
- **Tests:** `test_earlier_exception_discards_a_file_only_if_it_is_raised_again`, `test_close_in_a_finally_block_discards_after_a_bare_raise`,
  `test_failed_exit_of_an_inner_context_discards_a_text_file`.
