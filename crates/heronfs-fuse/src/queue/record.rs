//! The files that let a draft outlast its daemon, and the order of their writes.
//!
//! An open draft has a **checkpoint**, which is always synced. A draft that is being committed has a
//! **commit record**, which is synced only when it enters the queue or has taken long, so that a normal
//! `close` waits for no local disk. A record that was never synced can lack its last request ID after a
//! power cut. It therefore permits a commit only in the boot that wrote it.
//!
//! Until the commit, the file of the commit record has no status. It has the epoch of the draft's
//! checksums, and a provisional description, which names the file after a crash.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use heronfs_proto::PeerId;
use heronfs_proto::index::RequestId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The [`Status`] has this much room at the start of a commit record. It is within one sector, and
/// is overwritten in place, which needs no free space.
pub(crate) const STATUS_BYTES: usize = 256;

/// The commit record of an open draft starts with this many zeros, which are no valid frame.
const OPEN_MARKER_BYTES: usize = 12;

/// One of the files of a draft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    /// The written bytes. It is absent before the first write.
    Data,
    Checkpoint,
    /// The next checkpoint, until it is synced.
    NewCheckpoint,
    /// The writes allocate it, so that a full disk has room for it.
    Commit,
}

/// The files of one draft. A power cut can undo any change that is not synced.
pub(crate) trait Disk {
    fn read_file(&self, part: Part) -> io::Result<Vec<u8>>;
    /// Creates the file if necessary, and truncates nothing, so only its growth needs free space.
    fn write_file(&self, part: Part, content: &[u8]) -> io::Result<()>;
    fn overwrite_start(&self, part: Part, content: &[u8]) -> io::Result<()>;
    fn sync_file(&self, part: Part) -> io::Result<()>;
    fn rename_file(&self, source: Part, destination: Part) -> io::Result<()>;
    fn remove_file(&self, part: Part) -> io::Result<()>;
    fn sync_directory(&self) -> io::Result<()>;
}

/// Identifies one boot of the host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BootId(pub u64);

/// A commit that the index may have applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SentRequest {
    /// The index knows a request ID only together with the key that sent it.
    pub key_id: PeerId,
    pub request_id: RequestId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Status {
    /// The boot in which it is complete, or `None` once all the files are synced.
    unsynced_in: Option<BootId>,
    request: Option<SentRequest>,
}

/// What must happen next to a draft that awaits its commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// Ask the index whether it has applied this request.
    Settle(RequestId),
    /// No request has been applied, or can still be.
    Send,
    /// It may have been committed, or may be incomplete. The text is the reason.
    Recover(&'static str),
}

/// What the files of a daemon that has ended contain, with the description of the draft.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum StoredDraft {
    /// The description of an intact commit record.
    Closed(Vec<u8>),
    /// It was open, or its commit record is damaged. No mount commits it.
    Abandoned {
        description: Option<Vec<u8>>,
        /// The description lists the ranges that a recovery file must have, unless it is provisional.
        is_current: bool,
        may_be_applied: bool,
    },
}

/// What the commit record has until the commit.
#[derive(Default)]
struct OpenState {
    description: Vec<u8>,
    /// It is 0 until stored bytes are overwritten. A checkpoint of an earlier epoch has outdated checksums.
    checksum_epoch: u64,
    is_epoch_checkpointed: bool,
}

impl OpenState {
    fn encode_epoch(&self) -> Vec<u8> {
        [&[0; OPEN_MARKER_BYTES], &encode_frame(&self.checksum_epoch.to_le_bytes())[..]].concat()
    }
}

#[derive(Default)]
struct RecordState {
    /// Present from the start of a commit.
    status: Option<Status>,
    /// The description of the commit, while the disk has no commit record.
    unwritten_description: Option<Vec<u8>>,
    has_checkpoint: bool,
    is_removed: bool,
}

pub(crate) struct Record<D> {
    pub disk: D,
    boot_id: BootId,
    state: Mutex<RecordState>,
    /// Separate from `state`, which is locked during a sync.
    open_state: Mutex<OpenState>,
    is_queued: AtomicBool,
}

/// Prefixes `content` with its length and its checksum.
pub(crate) fn encode_frame(content: &[u8]) -> Vec<u8> {
    let length = (content.len() as u64).to_le_bytes();
    [&length[..], &(!crc32fast::hash(content)).to_le_bytes(), content].concat()
}

/// Returns the content of the frame at the start of `bytes`, unless that is damaged.
pub(crate) fn decode_frame(bytes: &[u8]) -> Option<&[u8]> {
    let (length, bytes) = bytes.split_first_chunk()?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    let content = bytes.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    (!crc32fast::hash(content) == u32::from_le_bytes(*checksum)).then_some(content)
}

/// Returns a frame of [`STATUS_BYTES`].
pub(crate) fn encode_status(status: &impl Serialize) -> Vec<u8> {
    let mut bytes = encode_frame(&postcard::to_stdvec(status).expect("a status is encodable"));
    assert!(bytes.len() <= STATUS_BYTES);
    bytes.resize(STATUS_BYTES, 0);
    bytes
}

fn ignore_missing_file<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

impl<D: Disk> Record<D> {
    /// Returns the record of a new draft, or one to [`Self::load`]. It has written nothing.
    pub(crate) fn new(disk: D, boot_id: BootId) -> Self {
        let (state, open_state, is_queued) = Default::default();
        Self { disk, boot_id, state, open_state, is_queued }
    }

    /// Reads what another process has left.
    pub(crate) fn load(&self) -> io::Result<StoredDraft> {
        let commit = ignore_missing_file(self.disk.read_file(Part::Commit))?;
        let checkpoint = ignore_missing_file(self.disk.read_file(Part::Checkpoint))?;
        let checkpoint = decode_frame(&checkpoint);
        let status = decode_frame(&commit).and_then(|it| postcard::from_bytes::<Status>(it).ok());
        let description = commit.get(STATUS_BYTES..).and_then(decode_frame);
        let is_open = commit.iter().take(OPEN_MARKER_BYTES).all(|&byte| byte == 0);
        let epoch = commit.get(OPEN_MARKER_BYTES..).filter(|_| is_open).and_then(decode_frame);
        self.open_state.lock().checksum_epoch =
            epoch.and_then(|it| it.try_into().ok()).map_or(u64::MAX, u64::from_le_bytes);
        *self.state.lock() = RecordState {
            status: status.filter(|_| description.is_some()),
            has_checkpoint: true,
            ..Default::default()
        };
        if let Some((status, description)) = status.zip(description) {
            // Unlike a commit record that was not synced, a checkpoint describes bytes that were.
            let checkpoint = checkpoint.filter(|_| !self.is_complete(&status));
            return Ok(StoredDraft::Closed(checkpoint.unwrap_or(description).into()));
        }
        let is_synced = status.is_some_and(|status| status.unsynced_in.is_none());
        let is_unsent = status.is_some_and(|it| self.is_complete(&it) && it.request.is_none());
        let description =
            if is_open { checkpoint.or(description) } else { description.or(checkpoint) };
        Ok(StoredDraft::Abandoned {
            description: description.map(Vec::from),
            is_current: !is_synced,
            may_be_applied: !is_open && !is_unsent,
        })
    }

    /// Follows [`Self::load`]. Returns whether the checksums of a checkpoint of `epoch`, which was
    /// written in `boot_id`, still describe the data.
    pub(crate) fn has_checksum_epoch(&self, epoch: u64, boot_id: Option<BootId>) -> bool {
        self.open_state.lock().checksum_epoch <= epoch
            && (epoch == 0 || boot_id == Some(self.boot_id))
    }

    fn is_complete(&self, status: &Status) -> bool {
        status.unsynced_in.is_none_or(|boot_id| boot_id == self.boot_id)
    }

    /// Returns the next step of a client with `key_id`. The commit must have started.
    pub(crate) fn plan_step(&self, key_id: PeerId) -> Step {
        let status = self.state.lock().status.expect("the commit has started");
        match status.request {
            Some(request) if request.key_id == key_id => Step::Settle(request.request_id),
            Some(_) => Step::Recover("it may have been committed with an earlier credential"),
            None if self.is_complete(&status) => Step::Send,
            None => Step::Recover("the host went down during its commit, which may be applied"),
        }
    }

    /// Returns whether the index may have applied a commit of this draft.
    pub(crate) fn may_be_applied(&self) -> bool {
        self.state.lock().status.is_some_and(|it| it.request.is_some() || !self.is_complete(&it))
    }

    /// Makes the files outlast the draft in memory, until [`Self::remove`].
    pub(crate) fn set_queued(&self) {
        self.is_queued.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_queued(&self) -> bool {
        self.is_queued.load(Ordering::Relaxed)
    }

    pub(crate) fn has_started_commit(&self) -> bool {
        self.state.lock().status.is_some()
    }

    /// Makes the files of a failed draft outlast it, and keeps a later mount from committing them.
    pub(crate) fn abandon(&self) {
        self.set_queued();
        if self.state.lock().status.take().is_some() {
            let _ = self.disk.overwrite_start(Part::Commit, &[u8::MAX; OPEN_MARKER_BYTES]);
            let _ = self.disk.sync_file(Part::Commit);
        }
    }

    /// Accompanies the copy of the checksums for a checkpoint, and returns their epoch.
    pub(crate) fn start_checkpoint(&self) -> u64 {
        let mut open_state = self.open_state.lock();
        open_state.is_epoch_checkpointed = true;
        open_state.checksum_epoch
    }

    /// Precedes a change of stored bytes, which outdates the checksums of the checkpoint. Only the
    /// end of epoch 0 is synced, so another boot trusts the checksums of no later epoch.
    pub(crate) fn advance_checksum_epoch(&self) -> io::Result<()> {
        let mut open_state = self.open_state.lock();
        if !std::mem::take(&mut open_state.is_epoch_checkpointed) {
            open_state.checksum_epoch = open_state.checksum_epoch.max(1);
            return Ok(());
        }
        open_state.checksum_epoch += 1;
        self.disk.overwrite_start(Part::Commit, &open_state.encode_epoch())?;
        if open_state.checksum_epoch == 1 { self.disk.sync_file(Part::Commit) } else { Ok(()) }
    }

    /// Writes the next checkpoint, which has `description`, without a sync.
    pub(crate) fn write_checkpoint(&self, description: &[u8]) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.is_removed {
            return Ok(());
        }
        state.has_checkpoint = true;
        self.disk.write_file(Part::NewCheckpoint, &encode_frame(description))
    }

    /// Syncs that checkpoint and its bytes. It outlasts a power cut after a sync of the directory.
    pub(crate) fn sync_checkpoint(&self) -> io::Result<()> {
        ignore_missing_file(self.disk.sync_file(Part::Data))?;
        if self.state.lock().has_checkpoint {
            let result = self.disk.sync_file(Part::NewCheckpoint);
            // A truncation or the end of the draft can have removed it meanwhile.
            if self.state.lock().has_checkpoint {
                result?;
            }
        }
        let state = self.state.lock();
        match state.has_checkpoint {
            true => self.disk.rename_file(Part::NewCheckpoint, Part::Checkpoint),
            false => Ok(()),
        }
    }

    /// Precedes the truncation of all stored bytes.
    pub(crate) fn remove_checkpoint(&self) -> io::Result<()> {
        self.remove_checkpoint_files(&mut self.state.lock())
    }

    fn remove_checkpoint_files(&self, state: &mut RecordState) -> io::Result<()> {
        if state.has_checkpoint {
            ignore_missing_file(self.disk.remove_file(Part::NewCheckpoint))?;
            ignore_missing_file(self.disk.remove_file(Part::Checkpoint))?;
            state.has_checkpoint = false;
        }
        Ok(())
    }

    /// Sets the description that [`Self::reserve_commit`] writes.
    pub(crate) fn set_provisional_description(&self, description: Vec<u8>) {
        self.open_state.lock().description = description;
    }

    /// Allocates `length` bytes for the commit record of an open draft.
    pub(crate) fn reserve_commit(&self, length: usize) -> io::Result<()> {
        let open_state = self.open_state.lock();
        let mut content = open_state.encode_epoch();
        content.resize(STATUS_BYTES, 0);
        content.extend(encode_frame(&open_state.description));
        content.resize(length.max(content.len()), 0);
        self.disk.write_file(Part::Commit, &content)
    }

    /// Precedes the commit of the draft that has `description`. After an error the commit can proceed
    /// without a record, and [`Self::sync_commit`] tries again.
    ///
    /// If it `is_append` and has a checkpoint, the record is synced. A power cut could otherwise leave
    /// only the checkpoint of an applied append, which `recovery store` would repeat.
    pub(crate) fn start_commit(&self, description: Vec<u8>, is_append: bool) -> io::Result<()> {
        let mut state = self.state.lock();
        state.status = Some(Status { unsynced_in: Some(self.boot_id), request: None });
        state.unwritten_description = Some(description);
        self.write_commit(&mut state)?;
        let needs_sync = is_append && state.has_checkpoint;
        drop(state);
        if needs_sync { self.sync_commit() } else { Ok(()) }
    }

    /// A partly written record is damaged, and so permits no commit.
    fn write_commit(&self, state: &mut RecordState) -> io::Result<()> {
        if let Some((status, description)) = state.status.zip(state.unwritten_description.as_ref())
        {
            let content = [encode_status(&status), encode_frame(description)].concat();
            self.disk.write_file(Part::Commit, &content)?;
            state.unwritten_description = None;
        }
        Ok(())
    }

    /// Records `request` before it is sent, or `None` once the last one can never be applied. After
    /// an error nothing may be sent.
    pub(crate) fn set_request(&self, request: Option<SentRequest>) -> io::Result<()> {
        let mut state = self.state.lock();
        let status = state.status.as_mut().expect("the commit has started");
        if std::mem::replace(&mut status.request, request).or(request).is_none() {
            return Ok(());
        }
        self.write_status(&state)
    }

    fn write_status(&self, state: &RecordState) -> io::Result<()> {
        let Some(status) = state.status.filter(|_| state.unwritten_description.is_none()) else {
            return Ok(());
        };
        self.disk.overwrite_start(Part::Commit, &encode_status(&status))?;
        if status.unsynced_in.is_none() { self.disk.sync_file(Part::Commit) } else { Ok(()) }
    }

    /// Makes the commit outlast a power cut. It has no effect on a record that one has damaged.
    pub(crate) fn sync_commit(&self) -> io::Result<()> {
        let is_due = |state: &RecordState| {
            !state.is_removed && state.status.is_some_and(|it| it.unsynced_in == Some(self.boot_id))
        };
        if !is_due(&self.state.lock()) {
            return Ok(());
        }
        ignore_missing_file(self.disk.sync_file(Part::Data))?;
        let mut state = self.state.lock();
        if !is_due(&state) {
            return Ok(());
        }
        self.write_commit(&mut state)?;
        self.disk.sync_file(Part::Commit)?;
        self.disk.sync_directory()?;
        state.status.as_mut().expect("the commit has started").unsynced_in = None;
        self.write_status(&state)
    }

    /// Returns whether the disk has a commit record.
    pub(crate) fn has_commit_record(&self) -> bool {
        let state = self.state.lock();
        state.status.is_some() && state.unwritten_description.is_none()
    }

    /// Removes all the files. A synced commit record does not return after a power cut, because the
    /// mount's later changes proceed from here.
    pub(crate) fn remove(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.is_removed {
            return Ok(());
        }
        // Data without a record would become a recovery file.
        ignore_missing_file(self.disk.remove_file(Part::Data))?;
        // A checkpoint without its commit record would look like an open draft.
        let is_synced = state.status.is_some_and(|status| status.unsynced_in.is_none());
        let had_checkpoint = state.has_checkpoint;
        self.remove_checkpoint_files(&mut state)?;
        if is_synced && had_checkpoint {
            self.disk.sync_directory()?;
        }
        ignore_missing_file(self.disk.remove_file(Part::Commit))?;
        if is_synced {
            self.disk.sync_directory()?;
        }
        state.is_removed = true;
        Ok(())
    }
}
