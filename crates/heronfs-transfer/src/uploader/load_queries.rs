//! The load queries and the reservations of a writer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::transfer::ChainReservation;
use heronfs_proto::{BlobId, BootTime, Contact, FeatureLevel};
use tokio::time::Instant;

use super::{Uploader, UploaderState};
use crate::blob_choice::{BlobChoice, BlobPlacement, ChoiceStep, ReservationChange};
use crate::chain::Chain;
use crate::remote_loads::query_loads;

/// Once half of the peers have replied, the others get twice that time and this much, if a chunk waits.
const SHORT_REPLY_MARGIN: Duration = Duration::from_millis(30);
/// The same before a whole segment, and in the background. The handshake with a loaded peer passes the
/// queue of its link three times, and a missing reply would hide how many chains it has.
const LONG_REPLY_MARGIN: Duration = Duration::from_millis(150);
/// One chain fewer on the busiest holder saves the time of a segment, so a choice may take this share of
/// that time, within [`CHOICE_TIMEOUT`].
const CHOICE_TIME_SHARE: f64 = 0.25;
/// Its start also applies while no loaded holder has stated its rate.
const CHOICE_TIMEOUT: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(4);

impl Uploader {
    /// Adds the blob of `placement` to `choice`.
    pub fn add_blob(&self, choice: &mut BlobChoice, placement: BlobPlacement) {
        let (now, monitor) = (BootTime::now(), self.0.monitor.lock());
        choice.add_blob(placement, |it| {
            !monitor.is_penalized(now, it.peer_id) && !self.0.is_local(it)
        });
    }

    /// Reserves and asks holders until `choice`, which began at `start` and has a blob, is ready for
    /// [`Self::finish_choice`], or until it could use the returned number of further blobs.
    pub async fn advance_choice(&self, choice: &mut BlobChoice, start: Instant) -> Option<usize> {
        let state = &self.0;
        let compute_timeout = |choice: &BlobChoice| {
            let duration = choice.estimate_segment_duration(state.chunk_size).unwrap_or_default();
            duration.mul_f64(CHOICE_TIME_SHARE).clamp(CHOICE_TIMEOUT.start, CHOICE_TIMEOUT.end)
        };
        loop {
            let own_loads = choice.select_own_loads(&state.monitor.lock().holder_loads);
            let (step, changes) =
                choice.plan_step(&own_loads, start.elapsed() >= compute_timeout(choice));
            state.send_reservations(changes, !choice.is_running());
            let peers = match step {
                ChoiceStep::AddBlobs(blob_count) => return Some(blob_count),
                ChoiceStep::QueryLoads(peers) => peers,
                ChoiceStep::Finish => return None,
            };
            let loads = query_loads(&state.pool, state.writer_id, &peers, LONG_REPLY_MARGIN).await;
            tracing::trace!(?loads, "asked the holders of a blob");
            loads.into_iter().for_each(|(peer_id, load)| choice.record_reply(peer_id, load));
        }
    }

    /// Returns the best blob of `choice`, and its chains. Those of a stream may start much later, so
    /// each asks its candidates again.
    pub fn finish_choice(&self, choice: BlobChoice) -> (BlobId, Vec<Chain>) {
        let mut monitor = self.0.monitor.lock();
        let (own_loads, is_starting) =
            (choice.select_own_loads(&monitor.holder_loads), !choice.is_running());
        let (blob_id, chains, changes) = choice.finish(&own_loads);
        for chain in &chains {
            match is_starting {
                true => chain.claim_assigned_holders(BootTime::now(), &mut monitor.holder_loads),
                false => chain.clear_remote_loads(),
            }
        }
        drop(monitor);
        self.0.send_reservations(changes, is_starting);
        (blob_id, chains)
    }
}

impl UploaderState {
    /// Sends nothing unless the upload `is_starting` all its chains. A stream may end before most of them,
    /// and their reservations would mislead the next writer.
    fn send_reservations(&self, changes: Vec<ReservationChange>, is_starting: bool) {
        if !is_starting || self.network.get_feature_level() < FeatureLevel::LEVEL_4 {
            return;
        }
        for (segment_id, holder, is_reserved) in changes {
            let reservation =
                ChainReservation { writer_id: self.writer_id, segment_id, is_reserved };
            self.pool.send_reservation(holder, reservation);
        }
    }

    /// Waits for the first load queries of `chain`, and repeats them in the background when they are due.
    pub(super) async fn update_loads(self: &Arc<Self>, chain: &Chain) {
        let Some(first_queries) = &chain.first_load_queries else { return };
        let is_due = chain.remote_loads.lock().begin_queries(BootTime::now());
        if first_queries.initialized() && is_due {
            let (state, chain) = (self.clone(), chain.clone());
            tokio::spawn(async move { state.query_candidates(&chain, LONG_REPLY_MARGIN).await });
        }
        first_queries.get_or_init(|| self.query_candidates(chain, SHORT_REPLY_MARGIN)).await;
    }

    /// Asks the holders of `chain` for their load, and also its spares unless every holder is idle.
    async fn query_candidates(&self, chain: &Chain, reply_margin: Duration) {
        let query_peers = async |peers: &[Contact]| {
            let loads = query_loads(&self.pool, self.writer_id, peers, reply_margin).await;
            loads
                .into_iter()
                .for_each(|(id, load)| chain.remote_loads.lock().record_reply(id, load));
        };
        let (holders, spares) = self.monitor.lock().split_candidates(BootTime::now(), chain);
        query_peers(&holders).await;
        if chain.is_any_loaded(&holders, &self.monitor.lock().holder_loads) {
            query_peers(&spares).await;
        }
    }
}
