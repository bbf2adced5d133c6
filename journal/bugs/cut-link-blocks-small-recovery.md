# One cut link keeps an index of 5 voters down after a power cut (open)

- **Found by:** a model that tested the index's recovery, in 3 of 3 runs. 9e1822f has it too.
- **Symptom:** Power failed during writes, so only two voters had the last entries. All 5 started with intact disks, and the link between those two was cut.
  Reads failed until it healed, 75 s later. The error named no voter, or running ones as silent. Nothing was lost.
- **Cause:** Only a peer with the longest log may propose a generation, and it needs a direct reply from all 5.
- **Fixed:** The [errors](recovery-error-names-running-voters.md) name the two voters.
- **Not fixed:** The outage. No attempt was made. A fix needs relayed polls and seals, or a fetch of the longest log before the founding.
- **Test:** `group_recovers_with_a_cut_link_between_the_two_longest_logs` is the expected failure.
