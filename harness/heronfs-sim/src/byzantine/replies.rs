//! Forged replies to lookups, confirmations and uploads.

use heronfs_proto::control::{Answer, Holder, Location, Request, Response, Subject};
use heronfs_proto::{
    ChunkBitmap, ChunkId, Contact, PeerId, SegmentDigest, SegmentHashes, SegmentId,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Forgery;
use crate::calls::{CallReply, CallRequest};
use crate::content::derive_hash;
use crate::event::LocalEvent;
use crate::{HostId, Simulation};

/// The lengths of its lists of false contacts. The last exceeds every cache of contacts.
const LIST_LENGTHS: [usize; 4] = [0, 8, 20, 300];

/// In one of this many ticks it uploads other content to this many peers.
const UPLOAD_PERIOD: u64 = 3;
const UPLOAD_TARGET_COUNT: usize = 3;

/// Returns the digest of the written content, which a storage peer can get from the index.
pub(super) fn compute_true_digest(segment_id: SegmentId, chunks: ChunkBitmap) -> SegmentDigest {
    let hashes = segment_id.list_chunks(chunks).map(|chunk_id| (chunk_id, derive_hash(chunk_id)));
    SegmentHashes::from_iter(hashes).compute_digest(chunks)
}

impl Simulation {
    /// Returns the forged reply to a `request` to `host_id`, or `None` if the peer there answers.
    pub(crate) fn forge_reply(
        &mut self,
        host_id: HostId,
        request: &CallRequest,
    ) -> Option<CallReply> {
        let own_id = self.hosts[self.byzantine_peer.as_ref()?.host_id.0].peer_id();
        let confirms_copies = self.has_forgery(Forgery::Confirmations);
        let request = match request {
            CallRequest::Store(_, head_id)
                if *head_id == own_id && self.has_forgery(Forgery::UploadEvents) =>
            {
                return Some(CallReply::Stored);
            }
            _ if !self.is_byzantine(host_id) => return None,
            CallRequest::Store(..) => return confirms_copies.then_some(CallReply::Stored),
            CallRequest::Read(_) => return None,
            CallRequest::Control(request) => request,
        };
        let response = match &**request {
            Request::Locate(subject) | Request::Resolve(subject) | Request::Forward(subject)
                if self.has_forgery(Forgery::Lookups) =>
            {
                Response::Location(self.forge_location(*subject))
            }
            Request::CompareCopies(digests) | Request::RelayComparison(_, digests)
                if confirms_copies =>
            {
                Response::ComparedCopies(
                    digests.iter().map(|(_, it)| (ChunkBitmap::MAX, *it)).collect(),
                )
            }
            Request::ConfirmCopies(segment_ids) | Request::RelayConfirmation(_, segment_ids)
                if confirms_copies =>
            {
                Response::Copies(vec![ChunkBitmap::MAX; segment_ids.len()])
            }
            _ => return None,
        };
        Some(CallReply::Control(Box::new(response)))
    }

    /// Uploads one chunk with other content to several peers that lack it.
    pub(super) fn send_forged_uploads(&mut self) {
        let tick_count = self.get_byzantine_peer().tick_count;
        if !self.has_forgery(Forgery::UploadedContent) || !tick_count.is_multiple_of(UPLOAD_PERIOD)
        {
            return;
        }
        let Some(&blob_id) = self.acknowledged_blobs.iter().choose(&mut self.random) else {
            return;
        };
        let (chunk_id, mut host_ids) = (ChunkId { blob_id, index: 0 }, self.list_honest_peers());
        host_ids.retain(|&host_id| {
            self.is_running(host_id) && !self.list_holders(chunk_id).contains(&host_id)
        });
        for &host_id in host_ids.sample(&mut self.random, UPLOAD_TARGET_COUNT) {
            self.upload_other_content(host_id, chunk_id);
        }
    }

    /// Makes the running peer on `host_id` receive an upload of `chunk_id` that has other content.
    pub fn upload_other_content(&mut self, host_id: HostId, chunk_id: ChunkId) {
        self.schedule_local(self.now, host_id, LocalEvent::ForgedUpload(chunk_id));
    }

    /// The seed selects the character of the replies, so that a retry meets the same one.
    fn forge_location(&mut self, subject: Subject) -> Location {
        let key_id = PeerId(u128::from(subject.ring_key().0) << 64);
        let style = heronfs_proto::mix_hash(self.config.seed) as usize;
        let own_contact = self.describe_byzantine_peer().contact;
        let host_ids = self.list_honest_peers();
        let honest_contacts = Vec::from_iter(host_ids.iter().map(|&id| self.get_contact(id)));
        let nearest = self.draw_false_contacts(key_id, LIST_LENGTHS[style % 4]);
        let mut peers = vec![own_contact; 3];
        peers.extend(self.draw_false_contacts(key_id, LIST_LENGTHS[style / 4 % 4]));
        if style / 16 % 2 == 1 {
            peers.extend(honest_contacts.sample(&mut self.random, 2));
        }
        let answer = match subject {
            Subject::Holders(_) => {
                let describe_holder = |contact: Contact| {
                    let held =
                        if self.random.random_bool(0.8) { ChunkBitmap::MAX } else { 1 << 63 };
                    Holder { contact, zone: String::new(), held }
                };
                Answer::Holders(peers.into_iter().map(describe_holder).collect())
            }
            _ => Answer::Peers(peers),
        };
        let other_contact =
            honest_contacts.choose(&mut self.random).filter(|_| style / 32 % 2 == 1);
        Location {
            responder: other_contact.copied().unwrap_or(own_contact),
            nearest,
            answer: Some(answer),
            zones: Vec::new(),
            extra_positions: Default::default(),
            tiers: Vec::new(),
            busy_ids: Vec::new(),
        }
    }
}
