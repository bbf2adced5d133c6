# A nightly shutdown makes some files unavailable (open)

- **Found by:** a model that reviewed the known limits.
- **Symptom:** In simulations, 0.2 to 0.7 files a night are unavailable until a holder returns.
- **Cause:** Repair starts only below 3 copies, and the last three holders can power off within seconds.
- **Fix:** None. Any count within the promised 3 to 6 is lost if that many holders power off before a copy can be made. Repairing earlier
  only lowers the rate, and multiplies the nightly traffic: [replica-policies.md](../replica-policies.md) measures repair below 4 copies.
- **Why no rule within 3 to 6 copies suffices:** a power-off gives no notice, its detection takes about 2.5 s, and a segment of 256 MiB needs 2 s more on
  1 Gbit/s. A rule that repairs below n copies fails if n holders leave in that time. A refill below 6 would copy a fifth of all data each night, which is
  the repair storm, and give most chunks a surplus each morning.
- **Test:** `segment_stays_available_when_its_last_three_holders_power_off_together`, expected to fail.
