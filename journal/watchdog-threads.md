# The watchdog's threads and its socket

A thread for each task [deadlocked the mount at a task limit](bugs/many-open-files-deadlock-mount.md): 3,000 open files gave 3,037 tasks.

| option | result |
|---|---|
| One fixed pool | Not built. An invalidation waits for a page whose read waits for a raise of the length, and a writeback's lookup waits for an invalidation. Any fixed number of the first kind can fill the pool. |
| A fixed pool for each kind | Chosen for the calls on files. Not for notifications: a cached write keeps its last page locked while it waits for the invalidation of its other pages, and with a paused daemon each locked or dirty page keeps a thread. |
| A pool in which a blocked thread does not count | Chosen for notifications. The main loop reads `/proc/self/task/ID/syscall`, so a thread that only lacks a core causes no growth. |
| A cap on the threads that split a blocked range | Not built. One read-ahead locks hundreds of pages, and the unlocked pages beside them would outlast their lease. |

So the number of threads follows the number of blocked pages. At the system's limit, the reserved threads of each pool still work, and the main loop never waits for one.
With a paused daemon, that limit and blocked pages in many files together, other leases can still end late. So can the pages of one file behind
2,000 locked ones: `test_pages_expire_behind_thousands_of_unanswered_reads` fails under a limit of 512 tasks. The watchdog would need the served ranges, at one packet for each page read.

A deadline must be in the socket before a reply lets a process reach the page, because the daemon can be paused afterwards. A plain queue in the daemon would lose that,
and a blocking write stops a worker. So a full socket defers the packet to a thread, and every reply waits asynchronously for the deferred packets.
