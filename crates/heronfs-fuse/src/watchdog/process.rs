//! The main loop of the watchdog process.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::BootTime;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};

use super::invalidation::Invalidator;
use super::probes::{
    has_length, load_pages, look_up_directory, probe_length_change, refresh_attributes,
    write_back_pages,
};
use super::{GENERATION_VARIABLE, Message, Task};

/// The time at which the pages of each inode are dropped.
#[derive(Default)]
struct Deadlines {
    by_inode: HashMap<u64, BootTime>,
    queue: BTreeSet<(BootTime, u64)>,
}

impl Deadlines {
    fn set_deadline(&mut self, inode_number: u64, deadline: BootTime) {
        self.cancel_deadline(inode_number);
        self.by_inode.insert(inode_number, deadline);
        self.queue.insert((deadline, inode_number));
    }

    fn cancel_deadline(&mut self, inode_number: u64) {
        if let Some(deadline) = self.by_inode.remove(&inode_number) {
            self.queue.remove(&(deadline, inode_number));
        }
    }
}

/// Runs the watchdog of the mount that started this process with
/// [`crate::MountOptions::watchdog_arguments`], until that daemon exits.
///
/// Standard input is the daemon's socket, and standard output is the session's `/dev/fuse`.
pub fn run_watchdog() -> io::Result<()> {
    let input = Arc::new(File::from(io::stdin().as_fd().try_clone_to_owned()?));
    let invalidator = Invalidator::new(io::stdout().as_fd().try_clone_to_owned()?.into());
    // Unlike the timeout of `poll`, this timer counts suspend.
    let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
    let own_generation = std::env::var(GENERATION_VARIABLE).map_err(io::Error::other)?;
    let own_generation: u64 = own_generation.parse().map_err(io::Error::other)?;
    let mut deadlines = Deadlines::default();
    loop {
        while let Some(&(deadline, inode_number)) = deadlines.queue.first()
            && deadline <= BootTime::now()
        {
            deadlines.cancel_deadline(inode_number);
            invalidator.drop_pages(inode_number);
        }
        // A time of zero disarms the timer.
        let time = deadlines.queue.first().map_or(Duration::ZERO, |next| next.0 - BootTime::ZERO);
        let it_value = time.try_into().map_err(io::Error::other)?;
        let expiry = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(&timer, TimerfdTimerFlags::ABSTIME, &expiry)?;
        let mut events = [PollFd::new(&input, PollFlags::IN), PollFd::new(&timer, PollFlags::IN)];
        retry_on_intr(|| poll(&mut events, None))?;
        if events[0].revents().is_empty() {
            continue;
        }
        let Some(message) = Message::read_from(&*input)? else { break };
        match message {
            Message::SetDeadline { inode_number, deadline } => {
                deadlines.set_deadline(inode_number, BootTime::ZERO + deadline);
            }
            Message::CancelDeadline { inode_number } => deadlines.cancel_deadline(inode_number),
            Message::DropPages { inode_number } => invalidator.drop_pages(inode_number),
            Message::RunTask { generation, .. } if generation != own_generation => {}
            Message::RunTask { task, token, .. } => {
                let socket = input.clone();
                invalidator.spawn_thread(move |invalidator| {
                    let is_success = u8::from(run_task(&invalidator, task));
                    // An error means that the daemon has exited.
                    let _ =
                        (&*socket).write_all(&[&token.to_ne_bytes()[..], &[is_success]].concat());
                });
            }
        }
    }
    // The kernel keeps the pages of a disconnected mount, and no lease can be renewed now.
    deadlines.by_inode.into_keys().for_each(|inode_number| invalidator.drop_pages(inode_number));
    invalidator.unblock_threads()
}

fn run_task(invalidator: &Invalidator, task: Task) -> bool {
    match task {
        Task::DropPages { inode_number, range } => invalidator.drop_range(inode_number, &range),
        Task::DropUnlockedPage { inode_number, offset } => {
            invalidator.drop_unlocked_page(inode_number, offset)
        }
        Task::RaiseLength { inode_number, length } => {
            invalidator.raise_length(inode_number, length);
            true
        }
        Task::ProbeRaiseLength { inode_number, path } => {
            probe_length_change(path.as_ref(), |length| {
                invalidator.store_last_byte(inode_number, length)
            })
        }
        Task::RefreshAttributes { path } => refresh_attributes(path.as_ref()),
        Task::LookUpDirectory { path } => look_up_directory(path.as_ref()),
        Task::WriteBackPages { path } => write_back_pages(path.as_ref()),
        Task::TruncateFile { path } => {
            File::options().write(true).open(path).and_then(|file| file.set_len(0)).is_ok()
        }
        Task::CompareLength { path, length } => has_length(path.as_ref(), length),
        Task::LoadPages { path } => load_pages(path.as_ref()),
        Task::DropName { parent, name } => invalidator.drop_name(parent, &name),
    }
}
