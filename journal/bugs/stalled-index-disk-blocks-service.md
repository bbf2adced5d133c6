# A stalled disk could block the index's thread, and name resolution

- **Found by:** models that read the code.
- **Symptom:** with 64 MiB queued for a frozen index disk, a voter stopped answering for all volumes. A hung data disk stopped the updates of the seeds and of the advertised address.
- **Cause:** a write job waits for the disk while it holds a lock of redb's write buffer, and a read job waited for that lock on the service's thread. Names were resolved on the data disk's threads.
- **Fix:** from 32 MiB of queued pages, every job leaves the service's thread before it starts. Names are resolved on the runtime's blocking threads.
- **Cost:** a thread switch for each job while that much is queued.
- **Open:** closing the database still waits for a stalled job, and [one hung file](hung-disk-still-counts.md) still detaches its peer.
- **Test:** `read_job_leaves_the_thread_of_the_service_while_a_write_can_block`. Name resolution has none.
