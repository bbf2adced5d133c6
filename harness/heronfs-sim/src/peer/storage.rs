//! The chunk operations of a peer's driver. Each takes effect on the disk in one event and is
//! reported in a later one, so the process can end or pause between the two.

use std::time::Duration;

use heronfs_exchange::{DiskClass, DiskJob};
use heronfs_peer::{CheckedCopies, PeerInput, RequestToken};
use heronfs_proto::admin::ScrubProgress;
use heronfs_proto::transfer::TrafficClass;
use heronfs_proto::{ChunkBitmap, ChunkId, SegmentHashes, SegmentId};
use heronfs_replica::{ChunkRead, ChunkReadResult};

use crate::calls::{CallReply, CallToken};
use crate::campus::PRELOADED_EPOCH;
use crate::content::derive_hash;
use crate::content::select_chunks;
use crate::event::LocalEvent;
use crate::{HostId, RetirementStart, Simulation};

/// The token of an upload that has other content. No call has it, so the reply is discarded.
pub(super) const FORGED_UPLOAD_TOKEN: CallToken = CallToken::MAX / 2;

/// The re-hash of a witness, which reads one chunk at a time.
#[derive(Debug)]
pub(crate) struct Verification {
    read: ChunkRead,
    read_chunks: ChunkBitmap,
    deadline: Duration,
}

/// The reason for which a chunk is written.
#[derive(Clone, Copy, Debug)]
pub(crate) enum WriteOrigin {
    /// A pull, whose source may have had other content.
    Pull {
        is_foreign: bool,
    },
    Upload {
        token: CallToken,
        is_from_writer: bool,
    },
}

impl Simulation {
    /// Stores chunks on the disk of a peer, which finds them at its next start.
    pub fn insert_chunks(&mut self, host_id: HostId, segment_id: SegmentId, chunks: ChunkBitmap) {
        self.hosts[host_id.0].disk.write_chunks(segment_id, chunks);
        self.register_segment_host(host_id, segment_id);
    }

    pub(crate) fn register_segment_host(&mut self, host_id: HostId, segment_id: SegmentId) {
        let host_ids = self.segment_hosts.entry(segment_id).or_default();
        if !host_ids.contains(&host_id) {
            host_ids.push(host_id);
        }
    }

    pub(crate) fn begin_upload(
        &mut self,
        host_id: HostId,
        token: CallToken,
        chunk_id: ChunkId,
        is_from_writer: bool,
    ) {
        let now = self.hosts[host_id.0].get_boot_time(self.now);
        match self.get_process(host_id).core.begin_upload(now, chunk_id) {
            Ok(()) => {
                self.get_process(host_id).upload_count += 1;
                let event =
                    LocalEvent::Write(chunk_id, WriteOrigin::Upload { token, is_from_writer });
                self.submit_chunk_job(host_id, DiskClass::Upload, event);
                if self.hosts[host_id.0].retirement.is_some() {
                    self.retire_and_wipe(host_id, RetirementStart::Now);
                }
            }
            Err(_) => self.send_reply(host_id, token, CallReply::Refused),
        }
        self.drain_peer_outputs(host_id);
    }

    /// Queues `event` after the disk has written one chunk, for a `Write`, or else read one.
    pub(super) fn submit_chunk_job(
        &mut self,
        host_id: HostId,
        class: DiskClass,
        event: LocalEvent,
    ) {
        if let LocalEvent::Write(chunk_id, origin) = event
            && self.apply_holder_fault(host_id, chunk_id, origin)
        {
            return;
        }
        let byte_count = self.config.parameters.chunk_size.bytes();
        let job = DiskJob { class, byte_count, is_write: matches!(event, LocalEvent::Write(..)) };
        self.data_plane.submit_peer_job(host_id, job, event);
    }

    pub(super) fn write_chunk(&mut self, host_id: HostId, chunk_id: ChunkId, origin: WriteOrigin) {
        let state = self.measure_host(host_id);
        let is_foreign = matches!(
            origin,
            WriteOrigin::Pull { is_foreign: true }
                | WriteOrigin::Upload { token: FORGED_UPLOAD_TOKEN, .. }
        );
        let stored = self.hosts[host_id.0].disk.get_segment(chunk_id.segment_id());
        // The store refuses other content under the ID of a chunk that it has.
        let other_content = if is_foreign { stored.held & !stored.foreign } else { stored.foreign };
        let is_stored = !self.hosts[host_id.0].disk.is_read_only
            && other_content & chunk_id.bit() == 0
            && state.used_bytes + self.config.parameters.chunk_size.bytes() <= state.capacity_bytes;
        if is_stored {
            self.insert_chunks(host_id, chunk_id.segment_id(), chunk_id.bit());
            if is_foreign {
                self.hosts[host_id.0].disk.update_segment(chunk_id.segment_id(), |segment| {
                    segment.corrupt |= chunk_id.bit();
                    segment.foreign |= chunk_id.bit();
                });
            }
            self.get_process(host_id).missing_chunks.remove(&chunk_id);
            let is_pull = matches!(origin, WriteOrigin::Pull { .. });
            self.counters.pulled_chunk_count += u64::from(is_pull);
            self.counters.pulled_preloaded_chunk_count +=
                u64::from(is_pull && chunk_id.blob_id.epoch == PRELOADED_EPOCH);
        }
        self.schedule_disk_event(host_id, LocalEvent::WriteFinished(chunk_id, origin, is_stored));
    }

    pub(super) fn finish_write(
        &mut self,
        host_id: HostId,
        chunk_id: ChunkId,
        origin: WriteOrigin,
        is_stored: bool,
    ) {
        tracing::debug!(%chunk_id, ?origin, is_stored, "write");
        let length = is_stored.then_some(self.config.parameters.chunk_size.bytes() as u32);
        match origin {
            WriteOrigin::Pull { .. } => {
                self.handle_peer_input(host_id, PeerInput::PullFinished(chunk_id, length))
            }
            WriteOrigin::Upload { token, is_from_writer } => {
                self.get_process(host_id).upload_count -= 1;
                self.handle_peer_input(host_id, PeerInput::UploadFinished(chunk_id, length));
                let mut is_stored = is_stored;
                if is_stored && is_from_writer && self.get_core(host_id).is_some() {
                    let now = self.hosts[host_id.0].get_boot_time(self.now);
                    let core = &mut self.get_process(host_id).core;
                    is_stored = core.confirm_direct_upload(now, chunk_id).is_ok();
                    self.drain_peer_outputs(host_id);
                }
                self.send_reply(
                    host_id,
                    token,
                    if is_stored { CallReply::Stored } else { CallReply::Refused },
                );
            }
        }
        self.report_host_state(host_id);
    }

    /// Returns whether the host has a copy that matches its trailer. Reports any other to its peer.
    pub(crate) fn read_chunk(&mut self, host_id: HostId, chunk_id: ChunkId) -> bool {
        let segment = self.hosts[host_id.0].disk.get_segment(chunk_id.segment_id());
        self.report_if_missing(host_id, chunk_id);
        let corrupt = segment.corrupt & !segment.foreign;
        if corrupt & chunk_id.bit() != 0 {
            self.queue_peer_input(host_id, PeerInput::ChunkLost(chunk_id));
        }
        segment.held & !corrupt & chunk_id.bit() != 0
    }

    fn report_if_missing(&mut self, host_id: HostId, chunk_id: ChunkId) {
        let peer = self.hosts[host_id.0].peer.as_mut();
        if peer.is_some_and(|peer| peer.missing_chunks.remove(&chunk_id)) {
            self.queue_peer_input(host_id, PeerInput::ChunkLost(chunk_id));
        }
    }

    /// Handles a reader's report of a block that does not match the index's hash.
    pub(super) fn verify_reported_chunk(&mut self, host_id: HostId, chunk_id: ChunkId) {
        if self.read_chunk(host_id, chunk_id) {
            self.queue_peer_input(host_id, PeerInput::CompareSegment(chunk_id.segment_id()));
        }
    }

    /// Returns the hashes in the trailers of `chunks`, and reports the missing files.
    fn read_hashes(
        &mut self,
        host_id: HostId,
        segment_id: SegmentId,
        chunks: ChunkBitmap,
    ) -> SegmentHashes {
        let stored = self.hosts[host_id.0].disk.get_segment(segment_id);
        for chunk_id in segment_id.list_chunks(chunks & !stored.held) {
            self.report_if_missing(host_id, chunk_id);
        }
        let read_hash = |chunk_id: ChunkId| {
            let mut hash = derive_hash(chunk_id);
            hash.0[31] ^= u8::from(stored.foreign & chunk_id.bit() != 0);
            (chunk_id, hash)
        };
        segment_id.list_chunks(chunks & stored.held).map(read_hash).collect()
    }

    pub(super) fn check_copies(
        &mut self,
        host_id: HostId,
        token: RequestToken,
        mut copies: Vec<CheckedCopies>,
    ) {
        for segment in &mut copies {
            segment.hashes = self.read_hashes(host_id, segment.segment_id, segment.chunks);
            segment.chunks = segment.hashes.get_chunks();
            segment.hashes.retain_chunks(segment.get_compared_chunks());
        }
        self.handle_peer_input(host_id, PeerInput::CopiesChecked(token, copies));
    }

    /// Models the pass of the disk monitor that finds a fault.
    pub(super) fn check_disk(&mut self, host_id: HostId) {
        for chunk_id in self.get_process(host_id).missing_chunks.clone() {
            self.report_if_missing(host_id, chunk_id);
        }
        let failure = self.hosts[host_id.0].disk.is_read_only.then(|| "read-only".to_owned());
        self.handle_peer_input(host_id, PeerInput::DiskChecked(failure));
    }

    /// Re-hashes every chunk of a running peer.
    pub(super) fn scrub_chunks(&mut self, host_id: HostId) {
        let segments = self.hosts[host_id.0].disk.content.segments.iter();
        let corrupt_ids: Vec<_> =
            segments.flat_map(|(id, segment)| id.list_chunks(segment.corrupt)).collect();
        for chunk_id in corrupt_ids {
            self.read_chunk(host_id, chunk_id);
        }
        for segment_id in Vec::from_iter(self.list_stored_segments(host_id).map(|(id, _)| id)) {
            self.queue_peer_input(host_id, PeerInput::CompareSegment(segment_id));
        }
        let progress = ScrubProgress { is_finished: true, ..ScrubProgress::default() };
        self.queue_peer_input(host_id, PeerInput::ScrubProgress(progress));
    }

    /// The trailers are read without time of the device.
    pub(super) fn begin_verification(&mut self, host_id: HostId, read: ChunkRead) {
        let state = Verification { read, read_chunks: 0, deadline: self.now + read.time_limit };
        self.continue_verification(host_id, Box::new(state));
    }

    pub(super) fn continue_verification(&mut self, host_id: HostId, mut state: Box<Verification>) {
        let Verification { read, read_chunks, deadline } = *state;
        let ChunkRead { id, segment_id, chunks, chunks_to_verify, .. } = read;
        let next_id = segment_id.list_chunks(chunks_to_verify & !read_chunks).next();
        if let Some(chunk_id) = next_id.filter(|_| self.now < deadline) {
            state.read_chunks |= chunk_id.bit();
            let class = DiskClass::Replication(TrafficClass::Repair);
            return self.submit_chunk_job(host_id, class, LocalEvent::Verify(state));
        }
        let intact_ids = segment_id
            .list_chunks(read_chunks)
            .filter(|&chunk_id| self.read_chunk(host_id, chunk_id));
        let intact = intact_ids.fold(0, |bitmap, chunk_id| bitmap | chunk_id.bit());
        let hashes = self.read_hashes(host_id, segment_id, chunks);
        let input = PeerInput::ChunksRead(ChunkReadResult { id, hashes, intact });
        self.schedule_disk_event(host_id, LocalEvent::Input(Box::new(input)));
    }

    pub(super) fn begin_deletion(
        &mut self,
        host_id: HostId,
        segment_id: SegmentId,
        chunks: ChunkBitmap,
    ) {
        tracing::debug!(?segment_id, chunks, "delete");
        self.check_deletion(host_id, segment_id, chunks);
        let dead = select_chunks(segment_id, |blob_id| self.may_reclaim(host_id, blob_id));
        for (chunks, is_dead) in [(chunks & dead, true), (chunks & !dead, false)] {
            if chunks != 0 {
                self.hosts[host_id.0].disk.mark_deleting(self.now, segment_id, chunks, is_dead);
            }
        }
        self.schedule_disk_event(host_id, LocalEvent::Unlink(segment_id, chunks));
    }

    pub(super) fn unlink_chunks(
        &mut self,
        host_id: HostId,
        segment_id: SegmentId,
        chunks: ChunkBitmap,
    ) {
        self.check_unlink(host_id, segment_id, chunks);
        self.hosts[host_id.0].disk.unlink_chunks(self.now, segment_id, chunks);
        self.schedule_disk_event(
            host_id,
            LocalEvent::Input(Box::new(PeerInput::DeleteFinished(segment_id, chunks))),
        );
        self.report_host_state(host_id);
    }
}
