//! The exchange between the core and this peer's `IndexService`.

use std::collections::{BTreeMap, BTreeSet};

use heronfs_index::{IndexInput, IndexOutput, IndexStatus};
use heronfs_proto::admin::IndexCondition;
use heronfs_proto::control::PeerMessage;
use heronfs_proto::{BootTime, PeerId, RingContact, RingKey};

use super::history::RootCheck;
use super::index_peers::CandidateSearch;
use super::procedures::LookupUser;
use super::{PeerCore, PeerOutput, RequestToken, StoredHistory};

/// What the core knows of the `IndexService`.
#[derive(Debug, Default)]
pub(super) struct IndexState {
    /// Most peers are never voters, and then have no service, thread or database.
    pub is_started: bool,
    pub is_handover_complete: bool,
    /// The result of the latest requested scrub, once it has one.
    pub condition: Option<IndexCondition>,
    pub status: IndexStatus,
    /// `None` until the peer has had a neighbor.
    pub history: Option<StoredHistory>,
    /// This process is the first with its peer ID to join, and has no final address yet.
    pub may_record_address: bool,
    pub root_check: Option<RootCheck>,
    /// The `FindPeers` requests that need other peers, one for each group.
    pub searches: BTreeMap<RingKey, CandidateSearch>,
    /// The keys of the peers whose addresses are being looked up.
    address_searches: BTreeSet<RingKey>,
}

impl PeerCore {
    pub(super) fn start_index(&mut self) {
        if !std::mem::replace(&mut self.index.is_started, true) {
            self.report_history();
            self.report_availability();
        }
    }

    /// An enrolled peer runs the service only to hand over the roles that it had.
    pub(super) fn may_run_index(&self) -> bool {
        self.index.is_started || !self.view().local().storage_only
    }

    pub(super) fn send_to_index(&mut self, input: IndexInput) {
        if self.may_run_index() {
            self.start_index();
            self.outputs.push_back(PeerOutput::Index(input));
        }
    }

    /// Passes on `input` only if the service runs, because otherwise it has no effect.
    pub(super) fn notify_index(&mut self, input: IndexInput) {
        if self.index.is_started {
            self.outputs.push_back(PeerOutput::Index(input));
        }
    }

    pub(super) fn report_availability(&mut self) {
        self.notify_index(IndexInput::SetAvailability(self.get_availability()));
    }

    pub(super) fn report_peer_down(&mut self, peer_id: PeerId) {
        self.notify_index(IndexInput::PeerDown(peer_id));
    }

    pub(super) fn handle_index_output(&mut self, now: BootTime, output: IndexOutput) {
        match output {
            IndexOutput::Send { to, message } => {
                self.outputs
                    .push_back(PeerOutput::Send(to.into(), PeerMessage::Consensus(message)));
            }
            IndexOutput::Reply { token, response } => {
                self.outputs.push_back(PeerOutput::Reply(RequestToken(token), response));
            }
            IndexOutput::CheckDeletion(volume_id) => {
                self.procedures.check_deletion(now, self.ring.view(), volume_id, None)
            }
            IndexOutput::ConfirmVolume { volume_id, request_time } => {
                self.procedures.check_deletion(now, self.ring.view(), volume_id, Some(request_time))
            }
            IndexOutput::DatabaseMissing => self.handle_missing_database(),
            IndexOutput::FindPeers(group) => self.find_group_peers(now, group),
            IndexOutput::FindAddress(peer_id) => {
                if self.index.address_searches.insert(peer_id.ring_key()) {
                    self.start_lookup(now, LookupUser::IndexAddress, peer_id.ring_key());
                }
            }
            IndexOutput::Hosting { group, status } => {
                if let Some(hosted) = &status {
                    self.record_stored_log();
                    self.directory.add_hints(now, self.ring.view(), &hosted.voters);
                    self.check_own_epoch(now, group, hosted);
                }
                self.update_hosted_group(now, group, status);
            }
            // The driver has the revocation list.
            IndexOutput::Revoked(_) => {}
            IndexOutput::HandoverComplete => self.index.is_handover_complete = true,
            IndexOutput::ScrubFinished(condition) => self.index.condition = Some(condition),
            IndexOutput::Status(status) => self.index.status = status,
        }
    }

    pub(super) fn finish_address_search(&mut self, key: RingKey, found: Vec<RingContact>) {
        self.index.address_searches.remove(&key);
        found.into_iter().for_each(|peer| self.notify_index(IndexInput::Address(peer.contact)));
    }
}
