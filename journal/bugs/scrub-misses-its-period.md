# The scrub checked at most 3.8 chunks a second

- **Found by** a model that tested the data path.
- **Symptom:** with a period of 30 s, 677 of 900 small corrupt chunks remained after two periods, without a warning.
- **Cause:** the pause after each chunk was at least the time of a whole chunk at 16 MB/s.
- **Fix:** the pause follows the chunk's length and a seek, and is at most half of the interval that the period needs. A pass that still outlasts the period logs a warning.
- **Cost:** a short `scrub-period`, or a disk above about 5 TB, lets the scrub exceed 16 MB/s. It stays in the lowest class of the disk queue.
- **Tests:** `overdue_pass_over_small_chunks_takes_less_than_the_period`.
