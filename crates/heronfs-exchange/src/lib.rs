//! Block exchange: the read scheduler and the server that holders and readers run.
//!
//! A client has one [`Exchange`], because its reads share one link. It fetches the blocks of each
//! [`BlockStream`] from holders and from other readers, and serves them in turn. A holder runs a
//! [`BlockServer`].

#[expect(missing_docs, reason = "exported only for the simulator")]
mod block;
mod block_receiver;
mod block_set;
mod cache;
mod capability_table;
mod exchange;
mod outbox;
mod reply_queue;
#[expect(missing_docs, reason = "exported only for the simulator")]
mod scheduler;
mod server;
mod sharing;
mod source_connection;
mod subscription;
mod tracker;

pub use block::{Block, BlockId, DeliveredBlock, Origin};
pub use block_receiver::BlockReceiver;
pub use exchange::{BlockStream, Exchange, ExchangeConfig, Locator, StreamEvent, WorkerFactory};
pub use scheduler::{Extent, MAX_READ_AHEAD_BLOCKS, MAX_WINDOW_BLOCKS, MIN_DISK_SPEEDUP};
pub use scheduler::{READ_LOG_TARGET, ReadProfile};
pub use server::*;
pub use subscription::BitmapWord;
pub use tracker::Admission;
// The simulator drives the scheduler itself.
pub use scheduler::{Output, ReceivedBlock, Scheduler, SourceId, StreamId};
