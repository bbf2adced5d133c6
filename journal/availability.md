# Availability when peers power off together

The design assumes that a random fifth of the peers leaves over ten minutes. Power policies switch the same machines off in the same
minute, and more of them on weekends. A Monte Carlo model predicted hundreds of unavailable files, so the simulator got the same
scenarios with the product's code. [simulator.md](../docs/architecture/simulator.md#outages-of-a-campus-with-habits) defines them and their figures.

**The classes of peers are assumptions.** They were chosen to give 20% of the peers off on a weeknight, 43% on a weekend and 60% on a
holiday. No campus was measured.

## Targets

For 4,000 peers, 24,000 files and 200 volumes. A smaller run is checked against proportionally smaller limits.

| scenario | unavailable files | further limits |
|---|---|---|
| `weeknight` | 0.01 expected | |
| `weekend` | 1 | No volume; 0.2 TB of repair; the return settles in 15 minutes |
| `holiday` | 20 | Settles in 15 minutes |
| `weeknight-and-buildings` | 1 expected | |
| `power-cut`, after 4 hours | 5 | 5 volumes |
| `random-night` | 0.2 expected | No move |
