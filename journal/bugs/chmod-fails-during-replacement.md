# `open`, `chmod` and `utime` failed while another host replaced the file

- **Found by** a model that tested the clients.
- **Symptom:** beside three writers that publish by `rename`, about 13% of the calls got `ESTALE`, although the path always existed. An `open` did once in 1,500 calls.
- **Cause:** the call addresses the node that its lookup found, and the kernel repeats it only once.
- **Fix:** if the index has answered the lookup within the call, the removal of the node is no error: the change is ordered just before it. An `open` takes the version that the lookup found, with a lease from that time.
- **Cost:** the retained version lacks that change. A volume without retention needs [a second fix](open-fails-without-retention.md).
- **Test:** `test_open_and_chmod_succeed_while_another_mount_replaces_the_file`.
