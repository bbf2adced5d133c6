//! Scenarios on the simulator: a sample of random runs, and executions that break simpler designs.

mod random_runs;
