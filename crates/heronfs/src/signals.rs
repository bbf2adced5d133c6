//! SIGINT and SIGTERM, for commands that clean up before they exit.

use std::io;

use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::exit::Interrupted;

/// From its creation, the signals no longer end the process.
pub struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
}

impl StopSignals {
    /// Installs the handlers. Requires a runtime.
    pub fn install() -> io::Result<Self> {
        let interrupt = signal(SignalKind::interrupt())?;
        Ok(Self { interrupt, terminate: signal(SignalKind::terminate())? })
    }

    /// Waits for one of the signals.
    pub async fn receive(&mut self) -> Interrupted {
        let kind = tokio::select! {
            _ = self.interrupt.recv() => SignalKind::interrupt(),
            _ = self.terminate.recv() => SignalKind::terminate(),
        };
        Interrupted { signal_number: kind.as_raw_value() }
    }
}

/// Runs `operation`, and drops it when a signal arrives, so that its destructors clean up.
pub async fn run_until_stopped<T>(
    operation: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut signals = StopSignals::install()?;
    tokio::select! {
        result = operation => result,
        interrupted = signals.receive() => Err(interrupted.into()),
    }
}
