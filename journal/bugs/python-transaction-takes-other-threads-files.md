# A failed transaction discarded the files of other threads

- **Found by** a model that tested the Python package as a researcher.
- **Symptom:** `to_csv` returned in a thread without a transaction, and the file never existed.
- **Cause:** all threads share one cached file system, and fsspec keeps the transaction in it.
- **Fix:** a transaction belongs to the process, thread and asyncio task that started it. A nested one is refused.
- **Cost:** the files of a thread pool inside the block are stored at their `close`.
- **Tests:** `test_transaction_defers_no_file_of_another_thread_or_process`, `test_transaction_defers_no_file_of_another_task`,
  `test_nested_or_foreign_transaction_is_refused`.
