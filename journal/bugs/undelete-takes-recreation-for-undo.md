# `undelete -r` of a subdirectory that a job recreated restored nothing

- **Found by** a model that tested the fixes of `undelete`. It was a regression from [a fix](undelete-joins-interrupted-removal.md).
- **Symptom:** A job ran `mkdir -p job/checkpoints` 1 s into `rm -r job`. `undelete -r job/checkpoints` restored 0 of 21 files.
- **Cause:** The repeated path counted as evidence that an interrupted command had been undone.
- **Fix:** Only a restored file counts, or a repeat of the last file after 10 s.
- **Cost:** One scan of the removals for each pause of 1 s within an `rm -r`.
- **Test:** `recursive_removal_keeps_the_first_version_of_a_file_that_a_job_recreates`, which failed before.
