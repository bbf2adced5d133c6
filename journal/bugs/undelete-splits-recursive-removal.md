# `undelete -r` restored part of a tree after an overlapping removal

- **Found by** a model that tested the fixes of `undelete`. 9e1822f has it for the directory of the `rm -r`, and [a fix](undelete-of-subdirectory-restores-earlier-removal.md) spread it to subtrees.
- **Symptom:** A job removed its own files during `heronfs rm -r`. `undelete -r` restored 904 to 2,952 of 5,000 other files, and exited 0.
- **Cause:** A removal between two batches ended the sequence.
- **Fix:** A sequence does not end while a batch of its `rm -r` precedes within 10 s.
- **Cost:** The files that the job removed between the batches return too.
- **Test:** `recursive_removal_includes_the_removals_between_its_batches`, which failed before.
