//! The confirmation of local copies to a client.

use heronfs_proto::control::{MAX_CONFIRMED_SEGMENTS, Response};
use heronfs_proto::transfer::UploadFailure;
use heronfs_proto::{BootTime, ChunkBitmap, ChunkId, SegmentDigest, SegmentId};
use heronfs_replica::ReplicaInput;

use super::{CheckedCopies, PeerCore, PeerOutput, RequestToken};

impl PeerCore {
    fn get_counted_chunks(&self, segment_id: SegmentId) -> ChunkBitmap {
        let is_counted = self.view().local().has_counted_copies();
        if is_counted { self.replica.get_held_chunks(segment_id) } else { 0 }
    }

    /// Follows the end of a stored upload that came from a client without a forwarder. The writer of a
    /// packed chunk takes `Ok` as its confirmation, and sends no request for one.
    pub fn confirm_direct_upload(
        &mut self,
        now: BootTime,
        chunk_id: ChunkId,
    ) -> Result<(), UploadFailure> {
        let segment_id = chunk_id.segment_id();
        if chunk_id.blob_id.is_packed() {
            if self.get_counted_chunks(segment_id) & chunk_id.bit() == 0 {
                return Err(self.get_upload_refusal().unwrap_or(UploadFailure::Busy));
            }
            self.notify_replica(now, ReplicaInput::ContentConfirmed(segment_id, chunk_id.bit()));
            self.drain_components(now);
        }
        Ok(())
    }

    /// Has the driver compare the counted chunks of `segments` with the disk, because files can
    /// vanish. Either all segments have the caller's digest, or none has.
    pub(super) fn check_copies(
        &mut self,
        now: BootTime,
        token: RequestToken,
        is_for_client: bool,
        segments: impl ExactSizeIterator<Item = (SegmentId, Option<SegmentDigest>)>,
    ) {
        if segments.len() > MAX_CONFIRMED_SEGMENTS {
            let count = segments.len();
            let cause = format!(
                "the request names {count} segments, the limit is {MAX_CONFIRMED_SEGMENTS}"
            );
            return self.outputs.push_back(PeerOutput::Reply(token, Response::Failed(cause)));
        }
        let copies = Vec::from_iter(segments.map(|(segment_id, expected)| {
            // Each chunk costs a system call, and the caller asks only about its own files of a pack.
            let asked = expected.filter(|it| it.chunks != 0 && segment_id.blob_id.is_packed());
            let chunks = self.get_counted_chunks(segment_id)
                & asked.map_or(ChunkBitmap::MAX, |it| it.chunks);
            CheckedCopies {
                segment_id,
                chunks,
                expected,
                is_for_client,
                hashes: Default::default(),
            }
        }));
        if copies.iter().all(|it| it.chunks == 0) {
            return self.confirm_copies(now, token, copies);
        }
        self.outputs.push_back(PeerOutput::CheckCopies(token, copies));
    }

    /// Answers the request `token` with those chunks of `copies` that still count. If the caller
    /// expects other content, the index decides which is right.
    pub(super) fn confirm_copies(
        &mut self,
        now: BootTime,
        token: RequestToken,
        copies: Vec<CheckedCopies>,
    ) {
        let (mut bitmaps, mut digests) = (Vec::new(), Vec::new());
        for CheckedCopies { segment_id, chunks, expected, is_for_client, hashes } in copies {
            bitmaps.push(chunks & self.get_counted_chunks(segment_id));
            let Some(expected) = expected else { continue };
            digests.push(hashes.compute_digest(expected.chunks));
            let input = match hashes.compare_digest(expected) {
                Some(false) => ReplicaInput::CompareSegment(segment_id),
                Some(true) if is_for_client => {
                    ReplicaInput::ContentConfirmed(segment_id, expected.chunks)
                }
                _ => continue,
            };
            self.notify_replica(now, input);
        }
        let response = match digests.is_empty() {
            true => Response::Copies(bitmaps),
            false => Response::ComparedCopies(bitmaps.into_iter().zip(digests).collect()),
        };
        self.outputs.push_back(PeerOutput::Reply(token, response));
    }
}
