//! A set of chunks of one segment, each with a deadline.

use heronfs_proto::{BootTime, ChunkBitmap};

/// The bitmaps are disjoint, and none is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ChunkDeadlines(Vec<(ChunkBitmap, BootTime)>);

impl ChunkDeadlines {
    pub fn get_chunks(&self) -> ChunkBitmap {
        self.0.iter().fold(0, |all, (chunks, _)| all | chunks)
    }

    /// Adds `chunks`, or replaces their deadline.
    pub fn insert_chunks(&mut self, chunks: ChunkBitmap, deadline: BootTime) {
        self.remove_chunks(chunks);
        self.0.extend((chunks != 0).then_some((chunks, deadline)));
    }

    pub fn remove_chunks(&mut self, removed: ChunkBitmap) {
        self.retain_chunks(|chunks, _| chunks & !removed);
    }

    /// Calls `select` with each group of chunks and its deadline, and keeps those that it returns.
    pub fn retain_chunks(&mut self, mut select: impl FnMut(ChunkBitmap, BootTime) -> ChunkBitmap) {
        self.0.retain_mut(|(chunks, deadline)| {
            *chunks &= select(*chunks, *deadline);
            *chunks != 0
        });
    }
}
