//! A process of the simulation: a runtime with a paused clock, which runs only when it is stepped.
//! Not stepping it is `SIGSTOP`, and dropping it is `SIGKILL`.

use std::time::Duration;

use heronfs_proto::BootTime;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{advance, sleep};

/// The resolution of virtual time.
pub const STEP: Duration = Duration::from_millis(10);
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

pub struct Process {
    pub runtime: Runtime,
    stepped_at: BootTime,
}

impl Process {
    pub fn new() -> Self {
        let runtime = Builder::new_current_thread().enable_all().start_paused(true).build();
        Self { runtime: runtime.unwrap(), stepped_at: BootTime::now() }
    }

    /// Advances its clock to the virtual time, and runs its tasks until all of them wait.
    pub fn run_step(&mut self) {
        let elapsed = BootTime::now() - std::mem::replace(&mut self.stepped_at, BootTime::now());
        self.runtime.block_on(async {
            advance(elapsed.saturating_sub(TIMER_RESOLUTION)).await;
            // A paused clock advances by itself only when no task and no blocking job can run.
            sleep(TIMER_RESOLUTION).await;
        });
    }
}
