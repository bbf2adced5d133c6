# A corrected clock kept the index ahead, and a step back misordered versions

- **Found by:** a model that tried to break [the median clock](restore-order-follows-leader-clock.md).
- **Symptom:** After two of three clocks had been 8 hours ahead for 5 s, new writes were dated ahead for days, and `aws s3 sync`
  skipped edits. With two of three clocks at 1970, `restore` selected an older version.
- **Cause:** One value was both the date and the order, so it could neither step back nor stay ahead safely.
- **Fix:** From feature level 2 a retirement stores the sequence number, the commands sort by that, and a lead of over 10 s steps
  back at once.
- **Cost:** Up to 10 bytes for each retained version. Level 1 cannot store the number and keeps both faults. What was written
  while most clocks were wrong keeps its date.
- **Test:** `step_of_all_clocks_changes_the_time_at_once_and_keeps_the_order_of_versions`.
