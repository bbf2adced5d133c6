//! The owner of an [`InodeState`]: it gives each transition the time, and performs its outputs.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use heronfs_client::{Name, RemotePath};
use heronfs_proto::BootTime;
use heronfs_proto::index::UnixTime;
use parking_lot::{Mutex, MutexGuard};

use crate::draft_content::DraftContent;
use crate::inode_state::{InodeState, Output};

/// Performs an output of the inode with the given number. It must not wait.
pub(crate) type OutputSink = Arc<dyn Fn(u64, Output) + Send + Sync>;

pub(crate) struct Inode {
    pub number: u64,
    pub volume: Name,
    state: Mutex<InodeState>,
    output_sink: OutputSink,
    content: tokio::sync::Mutex<Option<Box<DraftContent>>>,
    /// Held while the kernel is sent an update of its pages and length.
    pub kernel_update: tokio::sync::Mutex<()>,
}

/// The exclusive right to change an inode's version, draft or link.
pub(crate) struct LockedInode<'a> {
    pub inode: &'a Arc<Inode>,
    /// The bytes of the draft.
    pub content: tokio::sync::MutexGuard<'a, Option<Box<DraftContent>>>,
}

thread_local! {
    static HAS_STATE_GUARD: Cell<bool> = const { Cell::new(false) };
}

/// One atomic step of the state machine. Its thread takes no other lock, which debug builds check.
pub(crate) struct StateGuard<'a> {
    inode: &'a Inode,
    state: MutexGuard<'a, InodeState>,
}

/// A mutex that is never locked under a [`StateGuard`].
#[derive(Default)]
pub(crate) struct OuterMutex<T>(Mutex<T>);

impl<T> OuterMutex<T> {
    pub(crate) fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, T> {
        debug_assert!(!HAS_STATE_GUARD.get(), "a mutex is locked under the state of an inode");
        self.0.lock()
    }
}

impl Deref for StateGuard<'_> {
    type Target = InodeState;

    fn deref(&self) -> &InodeState {
        &self.state
    }
}

impl DerefMut for StateGuard<'_> {
    fn deref_mut(&mut self) -> &mut InodeState {
        &mut self.state
    }
}

impl Drop for StateGuard<'_> {
    fn drop(&mut self) {
        HAS_STATE_GUARD.set(false);
        self.state.drain_outputs().for_each(|it| (self.inode.output_sink)(self.inode.number, it));
    }
}

impl Inode {
    pub(crate) fn new(
        number: u64,
        volume: Name,
        state: InodeState,
        output_sink: OutputSink,
    ) -> Arc<Self> {
        let (state, (content, kernel_update)) = (state.into(), Default::default());
        Arc::new(Self { number, volume, state, output_sink, content, kernel_update })
    }

    pub(crate) fn lock_state(&self) -> StateGuard<'_> {
        debug_assert!(!HAS_STATE_GUARD.replace(true), "the states of two inodes are locked");
        let mut state = self.state.lock();
        state.set_time(BootTime::now(), UnixTime::now());
        StateGuard { inode: self, state }
    }

    /// A caller that may commit the draft uses `FileSystem::lock_content_for_commit`.
    pub(crate) async fn lock_content(self: &Arc<Self>) -> LockedInode<'_> {
        LockedInode { inode: self, content: self.content.lock().await }
    }

    /// Returns the path that denotes the inode's node, or the destination of a new file.
    pub(crate) fn get_path(&self) -> RemotePath {
        let state = self.lock_state();
        match state.creation() {
            Some(creation) => creation.path.clone(),
            None => RemotePath::from_node(self.volume.clone(), state.entry().node_id()),
        }
    }

    pub(crate) fn is_directory(&self) -> bool {
        self.lock_state().entry().is_directory()
    }
}

impl<'a> LockedInode<'a> {
    pub(crate) fn lock_state(&self) -> StateGuard<'a> {
        self.inode.lock_state()
    }

    /// Lets other clients create the name of a new file that will never be committed.
    pub(crate) async fn release_name(&self) {
        let reservation = self.lock_state().creation().and_then(|it| it.reservation.clone());
        if let Some(reservation) = reservation {
            reservation.release().await;
        }
    }
}
