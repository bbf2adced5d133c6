# `fsck` counted no copies on holders with slow disks

- **Found by** a run on 4,000 peers with cold disks of 8 IOPS. Release 0.2.0 reads no trailers for `fsck`.
- **Symptom:** `fsck` counted no copy on 1,720 peers that had restarted, although they served reads. On 3 peers with reads of 312 ms, it reported 16 intact files as unreadable. The dashboard uses the same code.
- **Cause:** a holder had 3 s to read the trailers of up to 128 chunks, and was otherwise taken to have none.
- **Fix:** a holder with a pending call gets an empty probe every 0.5 s. While it answers each within 3 s, the call is awaited for 3 s plus 0.5 s for each chunk in flight to that holder.
  A holder that exceeds this bound is not asked again until that call ends.
- **Rejected:** a longer fixed timeout, which every silent peer would cost. A probe that reads a chunk, which can queue behind the calls that it is meant to judge.
- **Cost:** a silent holder delays the check once by 3.5 s instead of 3 s. One whose disk hangs answers probes, so it delays the check once by up to 67 s. A disk that needs over 0.5 s for each chunk can still count as hung.
- **Not changed:** `cp`, `sync` and `put -r` use `CopyCheck`, which repeats its calls until a deadline. From reading, slow holders cause another upload or an `unavailable` error there, and no wrong count.
- **Test:** `test_copies_on_slow_disks_are_counted` failed before. The run on 4,000 peers was not repeated.
