//! The main loop of the watchdog process.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::BootTime;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};

use super::invalidation::Invalidator;
use super::jobs::Jobs;
use super::message::read_packet;
use super::packet_queue::PacketQueue;
use super::{GENERATION_VARIABLE, Message};
use crate::inode_state::CacheSize;

/// The times at which the pages of each inode are dropped.
#[derive(Default)]
struct Deadlines {
    by_inode: HashMap<u64, (BootTime, CacheSize)>,
    queue: BTreeSet<(BootTime, u64)>,
}

impl Deadlines {
    /// The kernel serves each page until it has dropped it, so a large cache is first dropped before
    /// `deadline`. The second drop finds only the pages that were read in between.
    fn set_deadline(&mut self, inode_number: u64, deadline: BootTime, size: CacheSize) {
        self.cancel_deadline(inode_number);
        self.by_inode.insert(inode_number, (deadline, size));
        self.queue.insert((deadline, inode_number));
        let early_deadline = size.compute_early_deadline(deadline);
        self.queue.insert((early_deadline, inode_number));
    }

    fn cancel_deadline(&mut self, inode_number: u64) {
        if let Some((deadline, size)) = self.by_inode.remove(&inode_number) {
            self.queue.remove(&(deadline, inode_number));
            self.queue.remove(&(size.compute_early_deadline(deadline), inode_number));
        }
    }

    /// Returns an inode whose pages must be dropped now, and the length of its file.
    fn take_due_inode(&mut self) -> Option<(u64, u64)> {
        self.queue.first().filter(|(time, _)| *time <= BootTime::now())?;
        let (time, inode_number) = self.queue.pop_first()?;
        let (deadline, size) = self.by_inode[&inode_number];
        if time == deadline {
            self.by_inode.remove(&inode_number);
        }
        Some((inode_number, size.length))
    }

    fn get_length(&self, inode_number: u64) -> u64 {
        self.by_inode.get(&inode_number).map_or(0, |(_, size)| size.length)
    }
}

/// Runs the watchdog of the mount that started this process with
/// [`crate::MountOptions::watchdog_arguments`], until that daemon exits.
///
/// Standard input is the daemon's socket, and standard output is the session's `/dev/fuse`. This loop
/// waits only for the next message or deadline.
pub fn run_watchdog() -> io::Result<()> {
    let input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let invalidator = Arc::new(Invalidator::new(io::stdout().as_fd().try_clone_to_owned()?.into()));
    let mut jobs = Jobs::new(&invalidator, PacketQueue::new(input.try_clone()?.into())?);
    // Unlike the timeout of `poll`, this timer counts suspend.
    let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
    let own_generation = std::env::var(GENERATION_VARIABLE).map_err(io::Error::other)?;
    let own_generation: u64 = own_generation.parse().map_err(io::Error::other)?;
    let mut deadlines = Deadlines::default();
    loop {
        while let Some((inode_number, length)) = deadlines.take_due_inode() {
            jobs.drop_pages(inode_number, length);
        }
        let probe_delay = jobs.probe_jobs().map(Timespec::try_from);
        let probe_delay = probe_delay.transpose().map_err(io::Error::other)?;
        // A time of zero disarms the timer.
        let time = deadlines.queue.first().map_or(Duration::ZERO, |next| next.0 - BootTime::ZERO);
        let it_value = time.try_into().map_err(io::Error::other)?;
        let expiry = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(&timer, TimerfdTimerFlags::ABSTIME, &expiry)?;
        let mut events = [PollFd::new(&input, PollFlags::IN), PollFd::new(&timer, PollFlags::IN)];
        retry_on_intr(|| poll(&mut events, probe_delay.as_ref()))?;
        if events[0].revents().is_empty() {
            continue;
        }
        let Some(message) = read_packet(&input)? else { break };
        match message {
            Message::SetDeadline { inode_number, deadline, size } => {
                deadlines.set_deadline(inode_number, BootTime::ZERO + deadline, size);
            }
            Message::CancelDeadline { inode_number } => deadlines.cancel_deadline(inode_number),
            Message::DropPages { inode_number } => {
                jobs.drop_pages(inode_number, deadlines.get_length(inode_number));
            }
            Message::RunTask { generation, .. } if generation != own_generation => {}
            Message::RunTask { task, token, .. } => jobs.start_task(task, token),
        }
    }
    // The kernel keeps the pages of a disconnected mount, and no lease can be renewed now.
    for (inode_number, (_, size)) in deadlines.by_inode {
        jobs.drop_pages(inode_number, size.length);
    }
    invalidator.unblock_threads(|| {
        jobs.probe_jobs();
        jobs.is_idle()
    })
}
