# After a suspend, a mapping briefly serves a replaced version (open)

- **Found by** a model that tested a workstation in a virtual machine.
- **Symptom:** a program that reads a mapping in a loop got the old bytes for about 0.35 s after the resume, 25 s after their replacement. `pread` and `sendfile` failed at once.
- **Cause:** the kernel thaws the program and the watchdog together, and only the watchdog drops the pages.
- **Attempt:** the pages must be absent at the freeze. A logind inhibitor gives the time to drop them, but a running program faults them in again, so its page reads would have to be held back.
  That was tried with a stopped daemon on Linux 6.1: the faulting thread cannot be frozen, and `systemctl suspend` failed with "Freezing of tasks failed after 20 seconds". A laptop would stay on.
- **Rejected, by reasoning:** failing those reads gives `SIGBUS` for files that nobody has changed. Stopping the programs misses forked ones, and their shells report them as stopped.
  A drop alone helps only programs that are idle before the suspend.
- **Test:** `test_mapping_is_stale_at_the_first_access_after_a_suspend`, expected to fail. It stops both processes of the mount instead of the host.
