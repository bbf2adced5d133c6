# A handled `SIGTERM` made `stat` fail

- **Found by** a model that tested the clients.
- **Symptom:** `os.path.exists` was false for an existing file, if the signal arrived during an election.
- **Cause:** a query was answered with `EINTR` for any pending `SIGINT`, `SIGTERM` or `SIGQUIT`. A process with a handler continues, and the kernel does not restart a FUSE request.
- **Fix:** only a signal without a handler interrupts it.
- **Cost:** in an outage, a handler such as Python's for Ctrl-C runs only when the call ends, after at most `--timeout`.
- **Test:** `test_handled_signal_does_not_interrupt_a_lookup`.
