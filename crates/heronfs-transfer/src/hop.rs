//! Pooled upload connections, one for each holder, and the detection of a silent holder.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use heronfs_net::{ConnectionKind, ConnectionReader, ConnectionWriter, ControlPool, Network};
use heronfs_proto::transfer::{
    Bypass, ChainReservation, ChunkHeader, HolderEvent, HolderLoad, MAX_CHAIN_LENGTH, StreamId,
    UploadFrame, UploadReply, WriterId,
};
use heronfs_proto::{BootTime, Contact};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

use crate::chain::MAX_REPLACEMENTS;
use crate::stall_timeout::{STALL_TIMEOUT, StallTimeout};

/// The interval of a holder's heartbeats, and of the sender's check for them.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A hop that owes a reply and is silent for this long is closed, so the next chunk reconnects.
const DEAD_TIMEOUT: Duration = Duration::from_secs(4);
/// A connection without uploads is closed after this long, which frees its buffers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The blocks that are written together. Larger writes cost less CPU for each byte.
const BLOCKS_PER_WRITE: usize = 4;
/// A block of this length is not written together with the first `Begin` of an idle hop.
const MIN_SEPARATE_BLOCK_BYTES: usize = 4 << 10;
/// Each holder of a chain causes at most four events: contended, received, stored and failed.
const EVENT_QUEUE_LENGTH: usize = 4 * (MAX_CHAIN_LENGTH + MAX_REPLACEMENTS + 1);

/// The next holder closed the connection or stopped responding.
#[derive(Debug)]
pub(crate) struct HopFailed;

/// The upload connections of one process.
#[derive(Clone)]
pub(crate) struct HopPool {
    network: Network,
    hops: Arc<Mutex<HashMap<Contact, Arc<Hop>>>>,
    last_progress: Arc<Mutex<BootTime>>,
    stall_timeout: Arc<Mutex<StallTimeout>>,
    sent_bytes: Arc<AtomicUsize>,
}

struct Hop {
    has_frames: Notify,
    has_new_stream: Notify,
    is_evicted: Notify,
    state: Mutex<HopState>,
}

struct HopState {
    next_stream_id: u64,
    streams: HashMap<StreamId, StreamListener>,
    /// The callers that wait for the reply to one load query, which is then unanswered.
    load_waiters: Vec<oneshot::Sender<HolderLoad>>,
    /// Frames without a payload, which overtake blocks. Each stream has a bounded number.
    control_frames: Vec<UploadFrame>,
    /// The unwritten blocks of open streams, by stream and index. The oldest stream goes first,
    /// so that chunks complete one after the other.
    blocks: BTreeMap<(StreamId, usize), Bytes>,
    /// The time of the last reply, or of the first stream after an idle period.
    last_activity: Instant,
    handshake_duration: Duration,
    is_stalled: bool,
    /// Its connection ends with a reset, which discards the bytes in the socket.
    is_aborted: bool,
}

/// The sending half of the connection of `hop`.
struct HopWriter<'a> {
    writer: ConnectionWriter,
    hop: &'a Hop,
}

impl Drop for HopWriter<'_> {
    fn drop(&mut self) {
        if self.hop.state.lock().is_aborted {
            let _ = self.writer.with_socket(|socket| socket.set_linger(Some(Duration::ZERO)));
        }
    }
}

struct StreamListener {
    /// Receives each event of an open stream, then `None` for its end.
    events: mpsc::Sender<Option<HolderEvent>>,
    /// See [`crate::forward::ChunkFeed::has_progress`].
    has_progress: Option<Arc<AtomicBool>>,
}

/// One chunk on one hop. Dropping it before its end cancels it.
pub(crate) struct HopStream {
    hop: Arc<Hop>,
    stream_id: StreamId,
    is_ended: bool,
}

/// The events of a [`HopStream`].
pub(crate) struct HopEvents(mpsc::Receiver<Option<HolderEvent>>);

impl HopPool {
    pub(crate) fn new(network: Network) -> Self {
        Self {
            network,
            hops: Arc::default(),
            last_progress: Arc::default(),
            stall_timeout: Arc::default(),
            sent_bytes: Arc::default(),
        }
    }

    /// Returns the bytes that were written to all connections since the last call.
    pub(crate) fn take_sent_bytes(&self) -> usize {
        self.sent_bytes.swap(0, Ordering::Relaxed)
    }

    /// Returns the last time at which any holder reported a part of a chunk.
    pub(crate) fn get_last_progress(&self) -> BootTime {
        *self.last_progress.lock()
    }

    /// Sets the result of [`Self::get_last_progress`] to the current time.
    pub(crate) fn record_progress(&self) {
        *self.last_progress.lock() = BootTime::now();
    }

    /// Opens a stream to `holder`, connecting if necessary. Fails at once while it is stalled.
    pub(crate) fn open_stream(
        &self,
        holder: Contact,
        header: ChunkHeader,
    ) -> Result<(HopStream, HopEvents), HopFailed> {
        let mut hops = self.hops.lock();
        let hop = self.get_or_spawn_hop(&mut hops, holder);
        let mut state = hop.state.lock();
        if state.is_stalled {
            return Err(HopFailed);
        }
        if state.streams.is_empty() {
            state.last_activity = Instant::now();
        }
        let stream_id = StreamId(state.next_stream_id);
        state.next_stream_id += 1;
        let (sender, receiver) = mpsc::channel(EVENT_QUEUE_LENGTH);
        state.streams.insert(stream_id, StreamListener { events: sender, has_progress: None });
        state.control_frames.push(UploadFrame::Begin(stream_id, header));
        hop.has_frames.notify_one();
        hop.has_new_stream.notify_one();
        let stream = HopStream { hop: hop.clone(), stream_id, is_ended: false };
        Ok((stream, HopEvents(receiver)))
    }

    /// Cancels `stream`, and resets its connection to `holder` unless another stream uses it. The bytes in
    /// the socket would otherwise share a slow link with those for the next holder.
    pub(crate) fn abort_stream(&self, holder: Contact, stream: HopStream) {
        let hop = stream.hop.clone();
        drop(stream);
        let mut hops = self.hops.lock();
        let mut state = hop.state.lock();
        if state.is_unused() && hops.get(&holder).is_some_and(|it| Arc::ptr_eq(it, &hop)) {
            state.is_aborted = true;
            hops.remove(&holder);
            hop.is_evicted.notify_one();
        }
    }

    /// Asks `holder` for its load, connecting if necessary. All callers must have one `writer_id`.
    pub(crate) fn query_load(
        &self,
        holder: Contact,
        writer_id: WriterId,
    ) -> oneshot::Receiver<HolderLoad> {
        let mut hops = self.hops.lock();
        let hop = self.get_or_spawn_hop(&mut hops, holder);
        let (mut state, (sender, receiver)) = (hop.state.lock(), oneshot::channel());
        if state.load_waiters.is_empty() {
            if state.is_unused() {
                state.last_activity = Instant::now();
            }
            state.control_frames.push(UploadFrame::QueryLoad(writer_id));
            hop.has_frames.notify_one();
        }
        state.load_waiters.retain(|waiter| !waiter.is_closed());
        state.load_waiters.push(sender);
        receiver
    }

    /// Sends `reservation` to `holder` ahead of any later load query, connecting if necessary.
    pub(crate) fn send_reservation(&self, holder: Contact, reservation: ChainReservation) {
        let mut hops = self.hops.lock();
        let hop = self.get_or_spawn_hop(&mut hops, holder);
        hop.state.lock().control_frames.push(UploadFrame::Reserve(reservation));
        hop.has_frames.notify_one();
    }

    fn get_or_spawn_hop<'a>(
        &self,
        hops: &'a mut HashMap<Contact, Arc<Hop>>,
        holder: Contact,
    ) -> &'a Arc<Hop> {
        if !hops.contains_key(&holder) && hops.len() >= ControlPool::get_connection_limit() {
            let idle_hops = hops.extract_if(|_, hop| hop.state.lock().is_unused());
            idle_hops.for_each(|(_, hop)| hop.is_evicted.notify_one());
        }
        hops.entry(holder).or_insert_with(|| self.spawn_hop(holder))
    }

    fn spawn_hop(&self, holder: Contact) -> Arc<Hop> {
        let state = Mutex::new(HopState {
            next_stream_id: 0,
            streams: HashMap::new(),
            load_waiters: Vec::new(),
            control_frames: Vec::new(),
            blocks: BTreeMap::new(),
            last_activity: Instant::now(),
            handshake_duration: Duration::ZERO,
            is_stalled: false,
            is_aborted: false,
        });
        let (has_frames, has_new_stream, is_evicted) = Default::default();
        let hop = Arc::new(Hop { has_frames, has_new_stream, is_evicted, state });
        tokio::spawn(self.clone().run_hop(holder, hop.clone()));
        hop
    }

    async fn run_hop(self, holder: Contact, hop: Arc<Hop>) {
        tokio::select! {
            // Replies are read first, so that a pause of this process is not taken for silence.
            biased;
            Err(error) = self.exchange_frames(holder, &hop) => {
                tracing::debug!(holder = %holder.address, %error, "upload connection failed");
                self.hops.lock().remove(&holder);
            }
            () = self.monitor_hop(holder, &hop) => {}
            () = hop.is_evicted.notified() => {}
        }
        let mut state = hop.state.lock();
        state.streams.clear();
        state.load_waiters.clear();
    }

    async fn exchange_frames(&self, holder: Contact, hop: &Hop) -> io::Result<()> {
        let start = Instant::now();
        let connecting = self.network.connect(holder.into(), ConnectionKind::Transfer);
        let (reader, writer) = connecting.await.map_err(io::Error::other)?.into_split();
        {
            let mut state = hop.state.lock();
            state.handshake_duration = start.elapsed().min(STALL_TIMEOUT.start);
            state.record_reply(&self.stall_timeout);
        }
        let mut output = HopWriter { writer, hop };
        let writing = hop.write_frames(&mut output.writer, &self.sent_bytes);
        tokio::try_join!(hop.read_replies(reader, self), writing).map(drop)
    }

    /// Fails the streams of a stalled hop. Returns after it removes a dead or idle hop.
    async fn monitor_hop(&self, holder: Contact, hop: &Hop) {
        loop {
            let idle_deadline = hop.state.lock().get_idle_deadline();
            if let Some(deadline) = idle_deadline {
                let _ = tokio::time::timeout_at(deadline, hop.has_new_stream.notified()).await;
            }
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            let mut hops = self.hops.lock();
            let mut state = hop.state.lock();
            let silence = state.last_activity.elapsed();
            let is_idle = state.streams.is_empty() && silence > IDLE_TIMEOUT;
            if is_idle || (state.is_stalled && silence > DEAD_TIMEOUT) {
                hops.remove(&holder);
                return;
            }
            let timeout = self.stall_timeout.lock().get_timeout(BootTime::now());
            if !state.streams.is_empty() && silence > timeout + state.handshake_duration {
                tracing::debug!(holder = %holder.address, ?silence, "upload connection stalled");
                state.is_stalled = true;
                state.streams.clear();
            }
        }
    }
}

impl HopState {
    /// A stalled hop is kept, because it makes further uploads bypass its holder at once.
    fn is_unused(&self) -> bool {
        self.streams.is_empty() && !self.is_stalled
    }

    /// Returns the time at which the hop is closed unless it gets a stream, if it is unused.
    fn get_idle_deadline(&self) -> Option<Instant> {
        self.is_unused().then_some(self.last_activity + IDLE_TIMEOUT)
    }

    fn record_reply(&mut self, timeout: &Mutex<StallTimeout>) {
        let now = Instant::now();
        let silence = now - std::mem::replace(&mut self.last_activity, now);
        if 2 * silence >= STALL_TIMEOUT.start && !self.is_unused() {
            timeout.lock().record_silence(BootTime::now(), silence);
        }
        self.is_stalled = false;
    }

    /// Returns the encoded frames and the payloads of the next write.
    fn take_frames(&mut self) -> io::Result<Vec<Bytes>> {
        // A holder sends heartbeats only once it has decrypted a `Begin`. On a slow link, a TLS record
        // that a block fills takes longer than the stall timeout.
        let is_begin = |frame: &&UploadFrame| matches!(frame, UploadFrame::Begin(..));
        let begin_count = self.control_frames.iter().filter(is_begin).count();
        let is_first_write = begin_count > 0
            && begin_count >= self.streams.len()
            && self.blocks.values().any(|block| block.len() >= MIN_SEPARATE_BLOCK_BYTES);
        let block_count = if is_first_write { 0 } else { BLOCKS_PER_WRITE };
        let control_frames = self.control_frames.drain(..).map(|frame| (frame, None));
        let blocks = std::iter::from_fn(|| self.blocks.pop_first()).take(block_count);
        let block_frames = blocks
            .map(|((id, _), block)| (UploadFrame::Block(id, block.len() as u32), Some(block)));
        let mut pieces = Vec::new();
        for (frame, payload) in control_frames.chain(block_frames) {
            let mut encoded = Vec::new();
            ConnectionWriter::encode_frame(&frame, &mut encoded)?;
            pieces.push(encoded.into());
            pieces.extend(payload);
        }
        Ok(pieces)
    }
}

impl Hop {
    async fn read_replies(&self, mut reader: ConnectionReader, pool: &HopPool) -> io::Result<()> {
        loop {
            let reply = reader.read_frame().await?;
            let mut state = self.state.lock();
            state.record_reply(&pool.stall_timeout);
            let (sender, event) = match reply {
                UploadReply::Heartbeat => continue,
                UploadReply::Progress => {
                    pool.record_progress();
                    for flag in state.streams.values().flat_map(|it| &it.has_progress) {
                        flag.store(true, Ordering::Relaxed);
                    }
                    continue;
                }
                UploadReply::Load(load) => {
                    for waiter in state.load_waiters.drain(..) {
                        let _ = waiter.send(load);
                    }
                    continue;
                }
                UploadReply::Event(id, event) => {
                    (state.streams.get(&id).map(|it| it.events.clone()), Some(event))
                }
                UploadReply::End(id) => (state.streams.remove(&id).map(|it| it.events), None),
            };
            if let Some(Err(mpsc::error::TrySendError::Full(_))) =
                sender.map(|sender| sender.try_send(event))
            {
                return Err(io::Error::other("the holder sent too many events for one chunk"));
            }
        }
    }

    async fn write_frames(
        &self,
        writer: &mut ConnectionWriter,
        sent_bytes: &AtomicUsize,
    ) -> io::Result<()> {
        loop {
            let pieces = self.state.lock().take_frames()?;
            if pieces.is_empty() {
                writer.flush().await?;
                self.has_frames.notified().await;
                continue;
            }
            let mut slices: Vec<_> = pieces.iter().map(|piece| IoSlice::new(piece)).collect();
            let mut unwritten = slices.as_mut_slice();
            while !unwritten.is_empty() {
                match writer.write_vectored(unwritten).await? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    byte_count => {
                        sent_bytes.fetch_add(byte_count, Ordering::Relaxed);
                        IoSlice::advance_slices(&mut unwritten, byte_count);
                    }
                }
            }
        }
    }
}

impl HopStream {
    pub(crate) fn send_block(&self, index: usize, block: Bytes) {
        self.hop.state.lock().blocks.insert((self.stream_id, index), block);
        self.hop.has_frames.notify_one();
    }

    /// Sets `has_progress` at each further report of progress on this hop.
    pub(crate) fn watch_progress(&self, has_progress: Arc<AtomicBool>) {
        if let Some(listener) = self.hop.state.lock().streams.get_mut(&self.stream_id) {
            listener.has_progress = Some(has_progress);
        }
    }

    pub(crate) fn has_unwritten_blocks(&self) -> bool {
        let own_blocks = (self.stream_id, 0)..(self.stream_id, usize::MAX);
        self.hop.state.lock().blocks.range(own_blocks).next().is_some()
    }

    pub(crate) fn send_bypass(&self, bypass: Bypass) {
        self.hop.state.lock().control_frames.push(UploadFrame::Bypass(self.stream_id, bypass));
        self.hop.has_frames.notify_one();
    }

    /// Records that the holder ended the stream, so there is nothing to cancel.
    pub(crate) fn finish(mut self) {
        self.is_ended = true;
    }
}

impl Drop for HopStream {
    fn drop(&mut self) {
        let mut state = self.hop.state.lock();
        state.streams.remove(&self.stream_id);
        let own_blocks = (self.stream_id, 0)..(self.stream_id, usize::MAX);
        state.blocks.extract_if(own_blocks, |_, _| true).for_each(drop);
        if !self.is_ended {
            state.control_frames.push(UploadFrame::Cancel(self.stream_id));
            self.hop.has_frames.notify_one();
        }
    }
}

impl HopEvents {
    /// Returns the next event, or `None` at the end of the stream.
    pub(crate) async fn receive_event(&mut self) -> Result<Option<HolderEvent>, HopFailed> {
        self.0.recv().await.ok_or(HopFailed)
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::transfer::ChunkDigest;
    use heronfs_proto::{BLOCK_BYTES, BlobId, ChunkId, ClusterParameters, VolumeId};

    use super::*;
    use crate::chain::tests::build_contact;

    #[tokio::test]
    async fn only_the_first_stream_of_a_hop_begins_in_a_write_without_blocks() {
        let cluster = heronfs_net::create_cluster(ClusterParameters::default()).unwrap();
        let pool = HopPool::new(Network::new(&cluster.admin).unwrap());
        let blob_id = BlobId { volume_id: VolumeId(1), epoch: 0, sequence: 1 };
        let header = ChunkHeader {
            chunk_id: ChunkId { blob_id, index: 0 },
            writer_id: WriterId::default(),
            digest: ChunkDigest { length: BLOCK_BYTES as u32, block_hashes: Vec::new() },
            capability: Default::default(),
            downstream: Vec::new(),
            bundle: None,
        };
        let streams = [[1, 2], [3, 0]].map(|expected_counts| {
            let (stream, _) = pool.open_stream(build_contact(1), header.clone()).unwrap();
            stream.send_block(0, vec![0; BLOCK_BYTES].into());
            let count_pieces = |()| stream.hop.state.lock().take_frames().unwrap().len();
            assert_eq!([(); 2].map(count_pieces), expected_counts);
            stream
        });
        drop(streams);
    }
}
