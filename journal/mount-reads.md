# Whole-file reads through the mount

**Problem.** A reread of a file that the kernel had nearly whole was slower than a first read, and 4 jobs that read one file together ran at 0.24 GB/s.
The watchdog now lists the missing pages, so that a run fetches only those, and the handles of an inode share their runs.
