# `put` missed a killed producer behind `tee` or a FIFO (partly open)

- **Found by:** a model that tested [the search for producers](killed-producer-truncates-put.md).
- **Symptom:** `put` stored the partial output and exited 0 behind `tee`, behind a stage that read a FIFO, and for a FIFO whose writer was no relative. The last was a regression of 4e69b98.
- **Cause:** The search followed only the input of a pipeline's stages, and read all descriptors only of near relatives.
- **Fix:** It follows the standard input of every writer, and reads the descriptors of all processes for a FIFO.
- **Not fixed:** A stage that opens the FIFO by name, as in `dump > FIFO & cat FIFO | heronfs put -`. No fix was attempted.
- **Cost:** 0.55 s for such a `put` of root, on a busy host with 58,000 descriptors; and [a false refusal](unrelated-kill-refuses-put.md).
- **Test:** `test_put_follows_fifos_to_a_killed_producer`. `test_put_follows_a_fifo_argument_to_a_killed_producer` is the expected failure.
