# A killed watchdog was never restarted, and appends hung

- **Found by:** a model that tested the mount. The [raise of the kernel's length](../mount-kernel-cache.md) caused it.
- **Symptom:** After one `SIGKILL` for the watchdog, the appends to a file whose last page was being mapped hung for good, in 4 of 4 runs.
- **Cause:** The restart waited for the exit of all threads. One slept uninterruptibly for a locked page, whose read waited for the next watchdog.
- **Fix:** The daemon also restarts the watchdog when `/proc` shows that its main thread has ended. A store is repeated only after all old threads have.
- **Cost:** One read of `/proc` every 250 ms.
- **Test:** `test_watchdog_is_restarted_while_its_threads_wait_for_a_page` failed before. The finder's script held for 60 kills.
