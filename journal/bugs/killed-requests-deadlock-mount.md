# The requests of two killed processes wait for each other

- **Found by** CI: in one run of `audit locks`, a job never ended. The causes are from reading, and each has a test that hung.
- **Symptom:** every later change and every lock request on the mount blocked until the daemon ended.
- **Cause:** a request continues after its killed caller has received `EINTR`, and two rules order such requests. A change waits for the
  earlier killed closes and unlocks. The release of a lock waits for every killed change. That permitted three cycles:

| cycle | test |
|---|---|
| An unlock is killed while it waits. A later change waits for it, and is killed too. The unlock then reaches its fence, and waits for the change. | `test_killed_unlock_and_later_killed_change_do_not_wait_for_each_other` |
| The removal of a lock file is killed while it waits for earlier data. It then takes itself for an earlier killed change. | `test_killed_removal_of_a_lock_file_does_not_wait_for_itself` |
| A truncation by path suspends writeback and waits for a killed unlock, which writes a mapping of that file back. | `test_truncation_does_not_block_the_writeback_of_a_killed_unlock` |

- **Fix:** a change whose caller is killed during that wait ends without any effect, as if the signal had preceded the call. A killed change so never
  waits for a release. A truncation of a file that can have modified pages gets `ESTALE` after `--timeout`; the kernel resumes writeback and repeats it.
- **Reproduction:** the unchanged audit did not hang again in 114 runs on a loaded host. With one mount, two jobs for each counter, and 80% of them killed up to 1.5 s after their read,
  8 of 11 runs of 55 s hung before the fix, and 0 of 10 after it. In the run that was examined, the blocked jobs waited for the reply to a lock, a `close` or an `unlink`, and the daemon was idle.
  CI runs that workload as `test_requests_of_many_killed_lock_holders_end`.
- **Rejected, by reasoning:** a release that waits only for the changes which began before it. The release of the next holder still waits for the change,
  and has the mutex that the killed unlock needs. A timeout on each wait would let a killed holder's change follow the next grant.
- **Cost:** the third case stalls the mount's changes for `--timeout`.

## Independent test

A model that wrote none of the fix found no fault. From reading, each wait that a kill ends precedes the first effect of its request, and no flush or unlock can be abandoned.
`test_change_that_is_killed_while_it_waits_has_no_effect` checks `rename`, `unlink` and `truncate`. `test_lock_of_a_holder_that_is_killed_in_fsync_follows_its_data`
checks that the next holder, on another mount, finds the writes of an abandoned `fsync`.
