# One cut link kept an index of 5 voters down after a power cut

- **Found by:** a model that tested the index's recovery, in 3 of 3 runs. 9e1822f has it too.
- **Symptom:** Power failed during writes, so only two voters had the last entries. All 5 started with intact disks, and the link between those two was cut.
  Reads failed until it healed, 75 s later. Nothing was lost.
- **Cause:** Only a peer with the longest log may propose a generation, and it needed a direct reply from all 5.
- **Fix:** Polls and seals also go through another voter, and their replies return that way. To the protocol that is a delayed duplicate. Only a peer that hears a
  majority directly and knows of no leader uses relays, so its generation can commit.
- **What failed:** On overloaded hosts every voter looks silent, and relays were up to 7% of the messages. They are now off while round trips exceed 200 ms.
- **Cost:** A new one-way message, which peers of 0.3.0 skip. Both ends and one relay need this release; otherwise the [errors](recovery-error-names-running-voters.md) name the two voters.
- **Test:** `group_recovers_with_a_cut_link_between_the_two_longest_logs`, with both one-way cuts too.
