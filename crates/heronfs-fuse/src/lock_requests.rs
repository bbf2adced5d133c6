//! The translation of FUSE lock requests into operations.

use std::ops::RangeInclusive;

use fuser::{LockType, ReplyEmpty, ReplyLock, Request};
use heronfs_client::LockMode;

use crate::dispatcher::Dispatcher;
use crate::lock_table::{Lock, LockOwnerId};
use crate::operations::Descriptor;

/// The arguments of `FUSE_GETLK`, `FUSE_SETLK` and `FUSE_SETLKW`.
pub(crate) struct LockArguments {
    pub file: Descriptor,
    pub holder: LockOwnerId,
    pub range: RangeInclusive<u64>,
    pub lock_type: LockType,
    pub process_id: u32,
}

impl LockArguments {
    fn build_lock(&self) -> Lock {
        let is_exclusive = self.lock_type == LockType::Write;
        Lock {
            holder: self.holder,
            range: *self.range.start()..self.range.end() + 1,
            mode: if is_exclusive { LockMode::Exclusive } else { LockMode::Shared },
            inode_number: self.file.inode_number,
            handle_id: self.file.handle_id,
            process_id: self.process_id,
        }
    }
}

impl Dispatcher {
    pub(crate) fn test_lock(&self, request: &Request, arguments: LockArguments, reply: ReplyLock) {
        let (inode_number, lock) = (arguments.file.inode_number, arguments.build_lock());
        self.dispatch_query(request, reply, async move |fs| match arguments.lock_type {
            LockType::Unlock => fs.find_own_lock(inode_number, lock),
            _ => fs.find_conflicting_lock(inode_number, lock).await,
        });
    }

    pub(crate) fn set_lock(
        &self,
        request: &Request,
        arguments: LockArguments,
        is_blocking: bool,
        reply: ReplyEmpty,
    ) {
        let (inode_number, lock) = (arguments.file.inode_number, arguments.build_lock());
        self.file_system.finish_append_call_if(inode_number, |it| it.is_thread(request.pid()));
        if arguments.lock_type == LockType::Unlock {
            return self.dispatch_release(request, reply, async move |fs| {
                fs.unlock_range(inode_number, lock.holder, lock.range).await
            });
        }
        self.dispatch_lock(request, reply, is_blocking, async move |fs, interruption| {
            fs.acquire_lock(inode_number, lock, is_blocking, interruption).await
        });
    }
}
