# In an outage, a killed `touch` of a directory blocked every read below it

- **Found by** a model that tested the wait for the changes of killed callers, of which this is a regression.
- **Symptom:** With one peer of 3 off, an unrelated read took 27 s.
- **Cause:** Each lookup waited for the interrupted changes of its inode, and every path walk looks the directory up.
- **Fix:** A lookup waits for a directory's rename or removal, but not for its attributes.
- **Cost:** The mode or time from such a call can appear after a later `stat`.
- **Test:** `test_killed_change_of_a_directorys_mode_blocks_no_read_below_it`.
