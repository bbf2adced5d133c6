# A test took a bound socket for a successful start

- **Found by:** A model that ran the cluster tests.
- **How it showed:** `unreadable_file_does_not_count_as_absent_at_a_start` failed in 3 of 7 runs, although the peer had exited with the expected error.
- **Cause:** The peer reads `cluster_size` after it has bound its socket, and the test waited only for a connection.
- **Fix:** The test waits for the exit, and checks that the error names the file. It then passed 18 of 18 runs.
- **Cost:** None.
