//! Applies the choice of the local peer's number of ring positions.

use std::time::Duration;

use heronfs_proto::BootTime;
use heronfs_ring::PositionChoice;

use super::{PeerCore, PeerOutput};

/// The least time between two evaluations of the neighbors' capacities.
const EVALUATION_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct Positions {
    choice: PositionChoice,
    /// `None` until the driver has reported it.
    max_count: Option<u8>,
    /// The result of the last evaluation, whatever `max_count` is.
    needed_count: usize,
    next_evaluation_at: BootTime,
    start_unix_seconds: u64,
}

impl Positions {
    pub(super) fn new(choice: PositionChoice, start_unix_seconds: u64) -> Self {
        let next_evaluation_at = BootTime::ZERO;
        Self { choice, max_count: None, needed_count: 1, next_evaluation_at, start_unix_seconds }
    }

    /// Returns a warning if the limit leaves much of the capacity unused.
    pub(super) fn get_warning(&self) -> Option<String> {
        let (needed_count, max_count) = (self.needed_count, self.max_count?);
        (needed_count > 3 * usize::from(max_count)).then(|| {
            format!(
                "the peer cannot fill its capacity, which needs {needed_count} ring positions: the \
                 limit is {max_count} until `heronfs upgrade finalize`, or by the \
                 `--max-ring-positions` of its enrollment token"
            )
        })
    }
}

impl PeerCore {
    pub(super) fn set_position_limit(&mut self, now: BootTime, max_count: u8) {
        self.positions.max_count = Some(max_count);
        self.apply_position_choice(now, self.positions.choice.limit_to(max_count));
    }

    /// Only a stable view of a peer in service is a sample of the ring.
    pub(super) fn evaluate_positions(&mut self, now: BootTime) {
        let (view, positions) = (self.ring.view(), &mut self.positions);
        let is_in_service = view.local().has_counted_copies() && !view.local().retiring;
        if let Some(max_count) = positions.max_count
            && now >= positions.next_evaluation_at
            && view.is_view_stable()
            && is_in_service
        {
            positions.next_evaluation_at = now + EVALUATION_INTERVAL;
            positions.needed_count = view.count_needed_positions();
            let elapsed_seconds = (now - self.started_at).as_secs();
            let unix_seconds = positions.start_unix_seconds.saturating_add(elapsed_seconds);
            let choice = positions.choice.update(unix_seconds, positions.needed_count, max_count);
            self.apply_position_choice(now, choice);
        }
    }

    fn apply_position_choice(&mut self, now: BootTime, choice: PositionChoice) {
        if std::mem::replace(&mut self.positions.choice, choice) != choice {
            self.outputs.push_back(PeerOutput::PersistPositions(choice));
        }
        if self.view().local().extra_position_count != choice.extra_count {
            let position_count = usize::from(choice.extra_count) + 1;
            tracing::info!(position_count, "the number of ring positions changed");
            self.ring.update_local(now, |local| local.extra_position_count = choice.extra_count);
        }
    }
}
