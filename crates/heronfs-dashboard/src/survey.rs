//! The result of a repeated survey, with its age.

use std::pin::pin;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use heronfs_proto::BootTime;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

/// The timeout of a lookup or an index query in the surveys of the ring and the volumes.
pub(crate) const SURVEY_TIMEOUT: Duration = Duration::from_millis(2500);
/// The pause after a run shrinks to keep results this far apart. The page shows a result as
/// outdated after 3.5 s.
const TARGET_INTERVAL: Duration = Duration::from_millis(2500);
const MIN_PAUSE: Duration = Duration::from_millis(250);
pub(crate) const MAX_PAUSE: Duration = Duration::from_secs(1);
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A longer time between two ticks shows that the process was stopped or its host suspended.
const MAX_TICK_SECONDS: f64 = 1.0;

/// Returns the seconds since 1970. A later step of the system clock does not affect it, so a
/// difference of two values is an age.
pub(crate) fn read_clock() -> f64 {
    static START: LazyLock<(Duration, BootTime)> =
        LazyLock::new(|| (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), BootTime::now()));
    let (unix_time, boot_time) = *START;
    (unix_time + (BootTime::now() - boot_time)).as_secs_f64()
}

/// Returns the output of `survey` and the time that it describes: its end, or the start of the first
/// stall of this process, since its answers can be that old.
pub(crate) async fn run_dated_survey<T>(survey: impl Future<Output = T>) -> (T, f64) {
    let (mut survey, mut tick, mut stall_start) = (pin!(survey), read_clock(), None);
    loop {
        let result = timeout(TICK_INTERVAL, &mut survey).await;
        let previous_tick = std::mem::replace(&mut tick, read_clock());
        if tick - previous_tick > MAX_TICK_SECONDS {
            stall_start.get_or_insert(previous_tick);
        }
        if let Ok(output) = result {
            return (output, stall_start.unwrap_or(tick));
        }
    }
}

/// The last successful result of a repeated survey, and the error of a later attempt.
#[derive(Default, Serialize)]
pub(crate) struct Survey<Report> {
    pub report: Report,
    /// A value of [`read_clock`]; `None` before the first result.
    pub updated_at: Option<f64>,
    pub error: Option<String>,
}

impl<Report> Survey<Report> {
    pub fn record_result<T>(
        &mut self,
        result: heronfs_client::Result<T>,
        time: f64,
        update_report: impl FnOnce(&mut Report, T, f64),
    ) {
        self.error = result.as_ref().err().map(ToString::to_string);
        if let Ok(value) = result {
            update_report(&mut self.report, value, *self.updated_at.insert(time));
        }
    }

    pub fn with_report<T>(&self, report: T) -> Survey<T> {
        Survey { report, updated_at: self.updated_at, error: self.error.clone() }
    }
}

pub(crate) async fn repeat_survey(run_survey: impl AsyncFn()) {
    loop {
        let start = Instant::now();
        run_survey().await;
        sleep(TARGET_INTERVAL.saturating_sub(start.elapsed()).clamp(MIN_PAUSE, MAX_PAUSE)).await;
    }
}
