//! The answers to calls, and the role that each one requires.

use heronfs_index::IndexInput;
use heronfs_proto::admin::{IndexCondition, RetireProgress, ScrubProgress};
use heronfs_proto::consensus::{GroupRequest, GroupResponse};
use heronfs_proto::control::{Answer, Location, Request, Response, Subject};
use heronfs_proto::index::IndexError;
use heronfs_proto::{BootTime, Identity, RingKey, Role, VolumeId};
use heronfs_routing::RelayMode;

use super::{PeerCore, PeerFault, PeerOutput, RequestToken};

/// The index checks its own requests against the caller's role and grants.
fn requires_admin(request: &Request) -> bool {
    match request {
        Request::Locate(_)
        | Request::Resolve(_)
        | Request::Forward(_)
        | Request::Index { .. }
        | Request::IndexAtLevel(..)
        | Request::RelayQuery(_)
        | Request::RelayConfirmation(..)
        | Request::DelegatedQuery { .. }
        | Request::ConfirmCopies(_)
        | Request::CompareCopies(_)
        | Request::RelayComparison(..)
        | Request::GetStatus
        | Request::ListIndexPeers
        | Request::GetFeatureLevels
        | Request::ListRevocations { .. }
        | Request::AddRevocations(_)
        | Request::Group(GroupRequest::GetStatus(_)) => false,
        Request::StartScrub
        | Request::GetScrubProgress
        | Request::SetRetiring(_)
        | Request::RaiseFeatureLevel(_)
        | Request::Group(_) => true,
    }
}

impl PeerCore {
    pub(super) fn handle_request(
        &mut self,
        now: BootTime,
        token: RequestToken,
        identity: Identity,
        request: Request,
    ) {
        let response = match request {
            _ if requires_admin(&request) && identity.role != Role::Admin => {
                Response::Denied(format!(
                    "permission denied: credential {:?} has role {:?}, expected Admin",
                    identity.name, identity.role
                ))
            }
            Request::Locate(subject) | Request::Resolve(subject) | Request::Forward(subject) => {
                let location = self.locate_subject(now, subject);
                if let Some(mode) = self.select_relay_mode(&identity, &request, subject)
                    && location.answer.is_none()
                    && self.procedures.has_capacity_for_relay()
                {
                    return self.procedures.relay_lookup(now, token, subject, mode, location);
                }
                Response::Location(location)
            }
            Request::ListIndexPeers => Response::IndexPeers(self.directory.list_peers(self.view())),
            Request::Index { .. } if !self.index.is_started => {
                Response::Index(IndexError::NotVoter.into())
            }
            Request::Index { group, request, .. } => {
                let token = token.0;
                return self.send_to_index(IndexInput::Request { token, identity, group, request });
            }
            Request::Group(_) if !self.may_run_index() => Response::Group(GroupResponse::NotMember),
            Request::Group(request) => {
                let token = token.0;
                return self.send_to_index(IndexInput::GroupRequest { token, identity, request });
            }
            Request::ListRevocations { .. }
            | Request::AddRevocations(_)
            | Request::IndexAtLevel(..)
            | Request::GetFeatureLevels
            | Request::RaiseFeatureLevel(_) => {
                Response::Failed("the transport answers this request".to_owned())
            }
            Request::ConfirmCopies(segment_ids) => {
                let segments = segment_ids.into_iter().map(|id| (id, None));
                return self.check_copies(now, token, identity.role != Role::Peer, segments);
            }
            Request::CompareCopies(digests) => {
                let segments = digests.into_iter().map(|(id, digest)| (id, Some(digest)));
                return self.check_copies(now, token, identity.role != Role::Peer, segments);
            }
            Request::RelayQuery(_)
            | Request::DelegatedQuery { .. }
            | Request::RelayComparison(..)
            | Request::RelayConfirmation(..) => {
                Response::Failed("queries are relayed only on a client connection".to_owned())
            }
            Request::GetStatus => {
                let mut status = self.get_status(now);
                // A group's key, which is also part of each segment's ID, is the hash of a name.
                if identity.role == Role::User {
                    status.groups.iter_mut().for_each(|it| it.group = RingKey(0));
                    status.kept_logs.clear();
                    status.superseded_logs.clear();
                    let segments = status.segments_at_risk.iter_mut();
                    segments.for_each(|it| it.segment_id.blob_id.volume_id = VolumeId(0));
                }
                Response::Status(Box::new(status))
            }
            Request::StartScrub => Response::Scrub(self.start_scrub()),
            Request::GetScrubProgress => Response::Scrub(self.get_scrub_progress()),
            Request::SetRetiring(is_retiring) => {
                self.cancellation_count += u64::from(!is_retiring);
                self.set_retiring(now, is_retiring);
                match self.get_retire_progress() {
                    // A restart would resume the retirement. The client repeats its call.
                    _ if !is_retiring && !self.is_retirement_durable => Response::Failed(
                        "the cancellation is not durable: the peer has not written its state file"
                            .to_owned(),
                    ),
                    progress if !is_retiring => Response::Retire(progress),
                    // Only the disk knows of the files that were withdrawn.
                    RetireProgress { chunk_count: 0, group_count: 0 } => {
                        return self.outputs.push_back(PeerOutput::CountChunkFiles(token));
                    }
                    // The client repeats its call for a while, so a slow write is no failure.
                    RetireProgress { chunk_count: 0, .. }
                        if !self.is_retirement_durable
                            && self.index.status.group_count.unwrap_or(0) == 0 =>
                    {
                        self.build_retire_response(Err("it cannot write its state file".to_owned()))
                    }
                    _ => self.build_retire_response(Ok(0)),
                }
            }
        };
        self.outputs.push_back(PeerOutput::Reply(token, response));
    }

    /// A storage peer relays a lookup among the index peers only for a client or for itself, so that
    /// stale lists make no loop. A client of release 0.2.0 cannot tell the peers apart, and so has
    /// each step of its search for voters relayed.
    fn select_relay_mode(
        &self,
        caller: &Identity,
        request: &Request,
        subject: Subject,
    ) -> Option<RelayMode> {
        let local = self.view().local();
        match request {
            Request::Locate(Subject::IndexSwarm(_)) => None,
            _ if local.storage_only && subject.is_routed_by_index_peers() => {
                let is_first_hop = caller.role != Role::Peer || caller.key_id == local.peer_id();
                is_first_hop.then_some(RelayMode::ToIndexPeers)
            }
            Request::Resolve(_) => Some(RelayMode::Branching),
            Request::Forward(_) => Some(RelayMode::SinglePath),
            _ => None,
        }
    }

    fn locate_subject(&self, now: BootTime, subject: Subject) -> Location {
        let (view, key) = (self.view(), subject.ring_key());
        let answer = match subject {
            Subject::Swarm(_) => view.get_swarm(key).map(|swarm| {
                Answer::Peers(swarm.list_members().map(|peer| peer.contact).collect())
            }),
            Subject::Holders(segment_id) => {
                self.replica.list_holders(view, segment_id).map(Answer::Holders)
            }
            Subject::Placement(segment_id) => {
                self.replica.list_placement(view, segment_id).map(Answer::Peers)
            }
            Subject::Voters(_) | Subject::IndexSwarm(_) => {
                return self.locate_index_subject(now, subject);
            }
            Subject::Peer(_) => {
                let peers = Vec::from_iter(self.ring.find_peer_at(key));
                (view.get_swarm(key).is_some() || !peers.is_empty()).then_some(Answer::Peers(peers))
            }
        };
        let placement =
            matches!(subject, Subject::Placement(_)).then(|| view.get_swarm(key)).flatten();
        let list_placed = || placement.iter().flat_map(|swarm| swarm.list_members());
        let zones = (list_placed().filter(|peer| !peer.zone.is_empty()))
            .map(|peer| (peer.peer_id(), peer.zone.clone()))
            .collect();
        let tiers = (list_placed().map(|peer| (peer.peer_id(), peer.get_availability_tier())))
            .filter(|(_, tier)| *tier != heronfs_proto::AvailabilityTier::SOMETIMES_OFF)
            .collect();
        let busy_ids = list_placed().filter(|peer| peer.link_busy).map(|it| it.peer_id()).collect();
        let nearest = view.list_nearest(key);
        let swarm = matches!(subject, Subject::Swarm(_)).then(|| view.get_swarm(key)).flatten();
        let peers = swarm.into_iter().flat_map(|swarm| swarm.list_members()).chain([view.local()]);
        let extra_positions =
            peers.map(|peer| peer.get_ring_contact()).chain(nearest.iter().copied()).collect();
        let nearest = nearest.into_iter().map(|peer| peer.contact).collect();
        let responder = view.local().contact;
        Location { responder, nearest, answer, zones, extra_positions, tiers, busy_ids }
    }

    /// Copies that do not count are never moved, so a retirement cannot end with such a fault, or
    /// with an error in `file_count`.
    pub(super) fn build_retire_response(&self, file_count: Result<u64, String>) -> Response {
        let faults = [PeerFault::Unreachable, PeerFault::DiskFailed, PeerFault::IndexFailed];
        let warning = faults.iter().find_map(|fault| self.faults.warnings.get(fault));
        match warning.cloned().map_or(file_count, Err) {
            Ok(file_count) => {
                let mut progress = self.get_retire_progress();
                progress.chunk_count = progress.chunk_count.max(file_count);
                Response::Retire(progress)
            }
            Err(cause) => Response::Failed(format!(
                "the retirement cannot finish; wipe the peer only if `heronfs fsck` finds every \
                 file healthy without it: {cause}"
            )),
        }
    }

    fn start_scrub(&mut self) -> ScrubProgress {
        if !self.get_scrub_progress().is_running {
            let total_chunk_count = self.count_chunks();
            self.scrub =
                ScrubProgress { total_chunk_count, is_running: true, ..Default::default() };
            self.outputs.push_back(PeerOutput::StartScrub);
            self.index.condition = (!self.index.is_started).then_some(IndexCondition::Absent);
            self.notify_index(IndexInput::StartScrub);
        }
        self.get_scrub_progress()
    }

    /// Combines the driver's scrub of the chunks with that of the index.
    fn get_scrub_progress(&self) -> ScrubProgress {
        let (chunks, index_condition) = (self.scrub, self.index.condition);
        let is_finished = chunks.is_finished && index_condition.is_some();
        let is_running = (chunks.is_running || chunks.is_finished) && !is_finished;
        ScrubProgress { index_condition, is_finished, is_running, ..chunks }
    }
}
