# A second import lowered the version numbers, and locked a user out

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A grant was removed after one import. After a second import of the same export, holders refused that user even with a new grant.
- **Cause:** Each forced recovery skipped a random count of numbers, and peers keep the greater number of the removal.
- **Fix:** From level 4 the first command after a forced recovery continues at the microseconds since 2024, which the voters' clocks confirm. Later generations
  skip by their age, so no number is ahead of the clock. A random skip remains for a clock that is behind the numbers.
- **Cost:** Version numbers have 14 to 16 digits after a forced recovery, which is below 2^53. A request that the lost log had applied and that is sent again is applied, instead of expiring.
- **Test:** `each_forced_recovery_from_one_state_issues_larger_numbers_than_the_earlier_ones`.
