# A cached read rarely returned a zero for an appended byte (partly open)

- **Found by:** a model that reviewed the tests.
- **Symptom:** Under load, `sendfile` gave `a\0` for `aa` in 1 of 10 runs beside a truncating `open`. Neither that nor a mapping is needed: a plain
  `read` with `SCHED_IDLE` beside an appender returned zeros once in 40,861 appends. [A second bug](writeback-zeroes-unfinished-append.md) had the same symptom.
- **Cause:** `filemap_read` and `filemap_splice_read` get a page and then read the length, without a lock, in Linux 6.1 and 6.12 too. A thread
  that has loaded the page synchronously sleeps in between if an invalidation takes the page's lock first. It then combines the dropped page's padding with
  the new length. The store that raises the length leaves an empty page, which makes such loads common.
- **Trace:** `perf record -e context-switches -g` showed 3 sleeps in `filemap_read_folio` in that run. The read with zeros was one of them, and slept for 28 ms.
- **Fix:** Before it raises the length, the mount waits until each thread that has asked for a page or for a cached `read` has run again, or sleeps for
  something other than a page. With the fix, 27 such sleeps in 81,940 appends gave no zero.
- **Also fixed:** The watchdog took a thread that slept anywhere for one that had raised the length. It now requires the sleep to be in the notification.
- **Rejected:** Storing the appended bytes into the old page. The kernel drops that page before it sends a direct write, and a store raises the length
  before it copies.
- **Not fixed:** The daemon cannot wait for a thread that it cannot see in `/proc`, nor for a `sendfile` that finds the page cached and is preempted
  within those few instructions. It waits for at most 10 s for a runnable thread. For a sleep on a page it waits 250 ms, and not at all once a modifiable new page is being loaded, which awaits the raise.
  No request or notification tells that a page's last reference is gone. These cases are from reading.
- **Cost,** not measured: an append after a cached read waits for the next timer tick if that reader is running, for its time slice if it is runnable, and up to 250 ms if it
  sleeps for any page.
- **Tests:** `test_append_waits_for_a_reader_that_may_hold_the_old_last_page` failed before, and is an expected failure for an invisible reader. It checks
  the wait, because no call was found that holds a thread in that window. Threads that spun on the page's lock did not widen it.
