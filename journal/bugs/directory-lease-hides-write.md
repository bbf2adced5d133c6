# A directory's lease hid an acknowledged write

- **Found by** a model that tested the clients.
- **Symptom:** one client removed or renamed `queue`, and another stored `queue/new` and was acknowledged. A mount's `open` of that path then got `ENOENT`, or overwrote the moved file.
- **Cause:** only the first client waited for the 20 ms leases on the name, and only after its commit.
- **Fix:** the leader sends no reply to a later write until 21 ms after it applied such a change, nor for as long after its own first write. Clients still wait for their own change, because a leader may run an older release.
- **Not built:** no lease, which made deep paths several times slower when [it was tried](../mount-file-model.md#directory-names).
- **Cost:** while one client removes or renames directories, each write of others in that volume takes up to 21 ms longer. Reasoned, not measured.
- **Test:** `write_that_reuses_the_name_of_a_directory_outlasts_the_leases_on_it`.
