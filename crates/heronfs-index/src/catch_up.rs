//! A member of a large group fetches what the leader's log in memory lacks, from any of the voters.
//!
//! It continues its own log or its spare copy with committed entries, if a voter has those. Otherwise
//! it first imports a Raft snapshot as its spare copy. All progress is on this member, and several
//! voters have the same Raft snapshot, so neither a change of leader nor the loss of one voter undoes it.

mod entries;
mod offers;
mod records;
mod source;

use std::time::Duration;

use heronfs_proto::consensus::{CatchUpMessage, Generation, MessageBody};
use heronfs_proto::{BootTime, Contact};

use self::entries::{EntryFetch, EntryStatus};
use self::offers::Offers;
use self::records::{RecordFetch, RecordStatus};
pub(crate) use self::source::Source;
use crate::context::{Context, Sender};
use crate::database::StorageResult;
use crate::node::RaftNode;

/// The interval between requests for a Raft snapshot that the leader has not answered.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// Sends `message` to a member of the generation of `node`.
pub(crate) fn send_message(
    context: &mut Context,
    node: &RaftNode,
    to: Contact,
    message: CatchUpMessage,
) {
    let generation: Generation = node.get_generation();
    context.send(to, MessageBody::CatchUp { generation, message });
}

enum Phase {
    Entries(EntryFetch),
    /// It asks the leader for a Raft snapshot at this time.
    Request(BootTime),
    Records(RecordFetch),
}

/// The progress of a member that is catching up.
pub(crate) struct CatchUp {
    offers: Offers,
    phase: Phase,
    start: BootTime,
    /// A leader had applied this entry. An earlier state could precede this peer's recorded removal.
    min_index: u64,
    /// The size of the records that it has received, in any attempt.
    snapshot_bytes: u64,
}

impl CatchUp {
    pub(crate) fn new(now: BootTime) -> Self {
        let phase = Phase::Entries(EntryFetch::new(now));
        Self {
            offers: Offers::default(),
            phase,
            start: now,
            min_index: u64::MAX,
            snapshot_bytes: 0,
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
        sender: Sender,
        message: CatchUpMessage,
    ) -> StorageResult {
        match (message, &mut self.phase) {
            (CatchUpMessage::Start { applied_index, voters, .. }, _) => {
                self.min_index = self.min_index.min(applied_index);
                self.offers.set_voters(context, voters);
            }
            (CatchUpMessage::Offer(offer), _) => {
                self.offers.record_offer(context.now, sender, offer)
            }
            (CatchUpMessage::OpenSnapshot { member_id, index }, Phase::Request(_))
                if member_id == context.member_id =>
            {
                node.store_mut().clear_spare_slot(&context.host.database)?;
                self.phase = Phase::Records(RecordFetch::new(context, index));
            }
            (
                CatchUpMessage::Records { request_id, data, remaining_ranges },
                Phase::Records(fetch),
            ) => {
                self.snapshot_bytes += data.len() as u64;
                fetch.handle_records(context, node, request_id, data, remaining_ranges)?;
            }
            (
                CatchUpMessage::Entries { position, entries, term, is_last },
                Phase::Entries(fetch),
            ) => {
                let is_last = is_last && position.index + entries.len() as u64 >= self.min_index;
                fetch.handle_entries(context, node, position, entries, term, is_last)?;
            }
            (CatchUpMessage::NoEntries { position }, Phase::Entries(fetch)) => {
                fetch.handle_refusal(context.now, sender, position);
            }
            _ => {}
        }
        Ok(())
    }

    /// Sends the requests that are due. Returns whether the member has caught up.
    pub(crate) fn run_due_work(
        &mut self,
        context: &mut Context,
        node: &mut RaftNode,
    ) -> StorageResult<bool> {
        let now = context.now;
        loop {
            self.phase = match &mut self.phase {
                Phase::Entries(fetch) => {
                    match fetch.poll_status(context, node, &mut self.offers, self.min_index)? {
                        EntryStatus::Running => return Ok(false),
                        EntryStatus::Unavailable => Phase::Request(now),
                        EntryStatus::Complete => break,
                    }
                }
                Phase::Request(deadline) => {
                    if context.poll_interval(deadline, REQUEST_INTERVAL)
                        && !context.host.disk.has_failed(now)
                        && let Some(leader) = node.get_leader_contact()
                    {
                        send_message(context, node, leader, CatchUpMessage::RequestSnapshot);
                    }
                    return Ok(false);
                }
                Phase::Records(fetch) => {
                    match fetch.poll_status(context, node, &mut self.offers)? {
                        RecordStatus::Running => return Ok(false),
                        RecordStatus::Ended => Phase::Entries(EntryFetch::new(now)),
                    }
                }
            };
        }
        tracing::info!(
            group = %context.group_id,
            index = node.raft.raft_log.committed,
            snapshot_bytes = self.snapshot_bytes,
            duration = ?now - self.start,
            "caught up with the index group",
        );
        Ok(true)
    }
}
