# The failure of one disk deleted last copies from another

- **Found by** a model that tested suspected faults on real processes.
- **Symptom:** a disk hung during uploads, which were repeated on the peer's other disk. It worked again and later vanished. The peer deleted 8 to 14 of 32 last copies from its working disk.
- **Cause:** the late writes entered the inventory beside the other disk's copies. `ChunkLost` names no disk, and the deletion that followed it ran on all disks.
- **Fix:** a loss no longer deletes anything: the core answers it with `Withdraw`, which only changes the inventories, and the chunk scan restores an intact file. A loss is not reported while another disk has the chunk. An operation that began before a disk's withdrawal cannot change its inventory, and a slow write whose chunk another disk has leaves its file to the scan.
- **Rejected:** naming the disk in `ChunkLost`. The core also deletes a chunk that was lost during a transfer, and knows no disk for that.
- **Cost:** a chunk that is lost during its own transfer is re-hashed instead of deleted.
- **Tests:** `loss_on_one_disk_leaves_the_copy_on_another_counted`, `withdrawal_by_the_core_keeps_an_intact_file`, `slow_write_that_was_repeated_on_another_disk_counts_once`, `write_that_outlasts_a_withdrawal_leaves_only_a_file`.
