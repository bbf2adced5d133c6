# The leader's clock made `aws s3 sync` skip edits

- **Found by:** a model that tested the clients.
- **Symptom:** With the leader 2 hours ahead, a second sync uploaded nothing. With it behind, `If-Modified-Since` gave 304 for
  replaced content.
- **Cause:** An object's times were the leader's wall clock.
- **Fix:** The median of [the order of restores](restore-order-follows-leader-clock.md). Taking the time from the endpoint was not
  needed, and would have made it depend on one clock again.
- **Cost:** None beyond that fix.
- **Test:** `one_wrong_clock_changes_neither_the_order_nor_the_time_of_commands` failed before.
