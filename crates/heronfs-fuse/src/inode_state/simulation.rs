//! Seeded runs of [`InodeState`] between models of the kernel's page cache, of the index and of another
//! client. Content is a sequence of cells, and each write stores values that no other write has.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use fuser::{Errno, FopenFlags, LockOwner};
use heronfs_client::{LEASE_DURATION, LockMode, NodeId};
use heronfs_proto::index::{NodeHistory, NodeState};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::fs::OFlags;

use super::reads::RENEWAL_INTERVAL;
use super::*;
use crate::errno::Result;
use crate::lock_table::{Lock, LockOwnerId, WHOLE_FILE};

const SEED_COUNT: u64 = 50_000;
const STEP_COUNT: usize = 60;
const PAGE_CELLS: usize = 4;
const CELL_BYTES: u64 = PAGE_BYTES / PAGE_CELLS as u64;

fn count_cells(byte_count: u64) -> usize {
    (byte_count / CELL_BYTES) as usize
}

fn convert_to_bytes(cells: Range<usize>) -> Range<u64> {
    cells.start as u64 * CELL_BYTES..cells.end as u64 * CELL_BYTES
}

/// The only descriptor of a process. Its handle ID is also its thread ID.
struct Descriptor {
    flags: OFlags,
    is_direct: bool,
    takes_locks: bool,
    /// The cells that it has returned since its last lock, and that this mount has not changed since.
    seen: BTreeMap<usize, u32>,
    written: Vec<u32>,
}

struct World {
    random: StdRng,
    /// The kinds of calls of this run. Omitting some makes the combinations of the others frequent.
    choices: Vec<u32>,
    now: BootTime,
    last_value: u32,
    /// Each version of the file, with the time of its commit.
    versions: Vec<(Entry, Vec<u32>, BootTime)>,
    state: InodeState,
    draft_cells: Vec<u32>,
    lease_expiry: BootTime,
    /// Each content that the inode has had.
    contents: Vec<Vec<u32>>,
    /// The values that are committed, or that a later change through this mount has removed.
    settled_values: BTreeSet<u32>,
    /// The kernel's pages, each with whether a mapping has modified it.
    pages: BTreeMap<usize, ([u32; PAGE_CELLS], bool)>,
    kernel_length: usize,
    /// The handle of the last store, which the kernel names in writebacks.
    mapping_handle_id: u64,
    attribute_expiry: BootTime,
    page_deadline: Option<BootTime>,
    /// The outputs that the watchdog and the daemon's tasks have not finished.
    running_outputs: Vec<Output>,
    descriptors: BTreeMap<u64, Descriptor>,
    lock: Option<Lock>,
}

impl World {
    fn new(seed: u64) -> Self {
        let (now, cells) = (BootTime::ZERO + LEASE_DURATION, Vec::from_iter(1..=seed as u32 % 11));
        let size = convert_to_bytes(0..cells.len()).end;
        let entry = Entry { version: VersionId(1), size, ..build_placeholder(0o644, UnixTime(0)) };
        let mut random = StdRng::seed_from_u64(seed);
        Self {
            choices: Vec::from_iter(
                (0..23).filter(|&choice| choice == 13 || random.random_ratio(2, 5)),
            ),
            random,
            now,
            last_value: 10,
            state: InodeState::new(now, entry.clone(), now, None),
            kernel_length: cells.len(),
            mapping_handle_id: 0,
            contents: vec![cells.clone()],
            versions: vec![(entry, cells, now)],
            draft_cells: Vec::new(),
            lease_expiry: now + LEASE_DURATION,
            settled_values: BTreeSet::new(),
            pages: BTreeMap::new(),
            attribute_expiry: now,
            page_deadline: None,
            running_outputs: Vec::new(),
            descriptors: BTreeMap::new(),
            lock: None,
        }
    }

    fn run_step<T>(&mut self, transition: impl FnOnce(&mut InodeState) -> T) -> T {
        self.draft_cells = self.get_content();
        self.state.set_time(self.now, UnixTime(0));
        let result = transition(&mut self.state);
        for output in self.state.drain_outputs() {
            match output {
                Output::SetDeadline(deadline, _) => self.page_deadline = Some(deadline),
                Output::CancelDeadline => self.page_deadline = None,
                output => self.running_outputs.push(output),
            }
        }
        self.draft_cells.resize(count_cells(self.state.get_length()), 0);
        self.record_content();
        result
    }

    fn get_content(&self) -> Vec<u32> {
        let version = &self.versions[self.state.entry.version.0 as usize - 1];
        if self.state.draft.is_some() { self.draft_cells.clone() } else { version.1.clone() }
    }

    /// Returns the content with the stores that are not written back.
    fn get_visible_content(&self) -> Vec<u32> {
        let mut cells = self.get_content();
        for (index, cell) in cells.iter_mut().enumerate() {
            let page = self.pages.get(&(index / PAGE_CELLS)).filter(|page| page.1);
            let is_stale =
                self.state.kernel_cache.has_stale_bytes(&convert_to_bytes(index..index + 1));
            *cell = page.filter(|_| !is_stale).map_or(*cell, |page| page.0[index % PAGE_CELLS]);
        }
        cells
    }

    fn record_content(&mut self) {
        self.contents.push(self.get_visible_content());
        self.contents.dedup();
    }

    fn draw_values(&mut self) -> Vec<u32> {
        let first_value = self.last_value + 1;
        self.last_value += self.random.random_range(1..=6);
        Vec::from_iter(first_value..=self.last_value)
    }

    /// Follows a call through this mount that has replaced or removed `cells` of `content`.
    fn settle_cells(&mut self, content: &[u32], cells: Range<usize>) {
        self.settled_values.extend(content.iter().take(cells.end).skip(cells.start));
        for descriptor in self.descriptors.values_mut() {
            descriptor.seen.retain(|index, _| !cells.contains(index));
        }
    }

    fn get_current_entry(&self) -> Entry {
        self.versions[self.versions.len() - 1].0.clone()
    }

    /// Commits `cells`, behind those of the current version if `is_append`.
    fn add_version(&mut self, cells: &[u32], is_append: bool) -> Entry {
        let (current, current_cells, _) = &self.versions[self.versions.len() - 1];
        let cells = [if is_append { &current_cells[..] } else { &[] }, cells].concat();
        let (version, size) =
            (VersionId(current.version.0 + 1), convert_to_bytes(0..cells.len()).end);
        let append_base = if is_append { current.node_state().append_base } else { version };
        let node = NodeState { node_id: NodeId(1), append_base, ..current.node_state() };
        let entry =
            Entry { version, size, history: NodeHistory::Changed(node.into()), ..current.clone() };
        self.settled_values.extend(&cells);
        self.versions.push((entry.clone(), cells, self.now));
        entry
    }

    fn commit(&mut self) -> Result<()> {
        let start =
            |state: &mut InodeState| state.start_commit(CommitCause::Requested, OpenFileId(1));
        let (Some(draft), now) = (self.run_step(start), self.now) else { return Ok(()) };
        let (cells, current) = (self.get_content(), self.get_current_entry());
        let conflict_step = match draft.kind {
            _ if self.random.random_ratio(1, 6) => ConflictStep::Fail,
            DraftKind::Append => ConflictStep::Append,
            _ if current.version == self.state.entry.version || draft.may_replace() => {
                ConflictStep::Retry
            }
            _ => self.run_step(|state| state.resolve_conflict(&draft, &current, now)),
        };
        let publication = match conflict_step {
            ConflictStep::Retry => Publication::Version(self.add_version(&cells, false)),
            ConflictStep::Append => Publication::Append(
                self.add_version(&cells[count_cells(self.state.entry.size)..], true),
            ),
            ConflictStep::Supersede { .. } => Publication::Superseded,
            ConflictStep::Fail => {
                self.run_step(|state| state.fail_draft(Errno::EIO));
                return Err(Errno::EIO);
            }
        };
        self.lease_expiry = now;
        self.run_step(|state| state.finish_commit(&draft, publication, now));
        Ok(())
    }

    fn follow(
        &mut self,
        attempt: fn(&mut InodeState, &Entry, BootTime) -> Following,
    ) -> Result<()> {
        let (current, now) = (self.get_current_entry(), self.now);
        loop {
            match self.run_step(|state| attempt(state, &current, now)) {
                Following::AfterCommit => _ = self.commit(),
                Following::Impossible => return Err(Errno::ESTALE),
                Following::Done => break,
            }
        }
        self.lease_expiry = now + LEASE_DURATION;
        Ok(())
    }

    /// Returns the end of a live lease on the content.
    fn validate_version(&mut self) -> Result<BootTime> {
        if self.state.is_local() {
            return Ok(self.now + LEASE_DURATION);
        }
        if self.lease_expiry <= self.now {
            self.follow(InodeState::follow_version)?;
        }
        Ok(self.lease_expiry)
    }

    fn write_back_pages(&mut self, pages: Range<usize>) {
        let dirty_pages = self.pages.range(pages).filter(|(_, page)| page.1);
        for (index, cells) in Vec::from_iter(dirty_pages.map(|(&index, page)| (index, page.0))) {
            let start = index * PAGE_CELLS;
            let range =
                convert_to_bytes(start..self.kernel_length.clamp(start, start + PAGE_CELLS));
            let write =
                Write { handle_id: self.mapping_handle_id, range, origin: WriteOrigin::Writeback };
            let result = self.serve_write(&write, &cells).map(drop);
            self.pages.entry(index).and_modify(|page| page.1 = false);
            self.run_step(|state| state.finish_writeback(write.range, result));
            // The kernel reports this error to each descriptor.
            self.settled_values.extend(cells.iter().filter(|_| result.is_err()));
        }
    }

    fn drop_pages(&mut self, range: Range<u64>) {
        let pages = (range.start / PAGE_BYTES) as usize..range.end.div_ceil(PAGE_BYTES) as usize;
        if !range.is_empty() {
            self.write_back_pages(pages.clone());
            self.pages.retain(|index, _| !pages.contains(index));
        }
        self.attribute_expiry = self.now;
    }

    fn send_kernel_update(&mut self) {
        let length = self.state.get_length();
        if let Some(update) = self.run_step(|it| it.start_kernel_update(&RaiseSignals::default())) {
            self.drop_pages(update.range.clone());
            let raised_length = Some(length).filter(|&length| length > update.safe_length);
            self.kernel_length = self.kernel_length.max(raised_length.map_or(0, count_cells));
            let zeroed_range = self.run_step(InodeState::finish_raise);
            self.drop_pages(zeroed_range.unwrap_or_default());
            self.run_step(|state| state.finish_kernel_update(&update, raised_length, true));
        }
    }

    /// Replies with attributes. The kernel can discard a lower length, unless `must_apply`.
    fn send_attributes(&mut self, must_apply: bool) {
        self.run_step(InodeState::observe_changes);
        self.send_kernel_update();
        if must_apply || self.random.random() {
            self.set_kernel_length(count_cells(self.state.get_reported_length()));
        }
    }

    fn set_kernel_length(&mut self, length: usize) {
        if std::mem::replace(&mut self.kernel_length, length) != length {
            self.drop_pages(ALL_PAGES);
        }
    }

    /// Accesses a cell as a mapping and `sendfile` do.
    fn load_cell(&mut self, handle_id: u64, index: usize) -> Result<Option<u32>> {
        let (page, start) = (index / PAGE_CELLS, index / PAGE_CELLS * PAGE_CELLS);
        if index >= self.kernel_length {
            return Ok(None);
        }
        if !self.pages.contains_key(&page) {
            let range = convert_to_bytes(start..start + PAGE_CELLS);
            self.run_step(|state| state.start_page_read(handle_id, &range, handle_id as u32))?;
            let expiry = self.validate_version()?;
            match self.run_step(|state| state.find_page_source(handle_id))? {
                PageSource::Withheld => return Err(Errno::ESTALE),
                PageSource::Draft => _ = self.run_step(|state| state.start_draft_read(&range)),
                PageSource::Version(_) => {}
            }
            let (content, end) =
                (self.get_content(), self.state.get_length().clamp(range.start, range.end));
            assert!(self.run_step(|state| state.finish_page_read(&range, (&[], end), expiry))?);
            let cells = std::array::from_fn(|offset| *content.get(start + offset).unwrap_or(&0));
            self.pages.insert(page, (cells, false));
        }
        let value = self.pages[&page].0[index % PAGE_CELLS];
        let seen = &mut self.descriptors.get_mut(&handle_id).unwrap().seen;
        let previous_value = seen.insert(index, value);
        assert!(previous_value.is_none_or(|it| it == value), "cell {index} has changed");
        let is_seen =
            |cells: &Vec<u32>| seen.iter().all(|(&index, it)| cells.get(index) == Some(it));
        assert!(self.contents.iter().any(is_seen), "{seen:?} is of no single content");
        let successor = self.versions.get(self.state.entry.version.0 as usize);
        let is_expired = successor.is_some_and(|it| self.now - it.2 > Duration::from_secs(10));
        let is_committed =
            self.versions.iter().any(|version| value != 0 && version.1.contains(&value));
        assert!(!(is_expired && is_committed), "a page has outlasted its lease");
        Ok(Some(value))
    }

    /// Loads a whole page of `version` for `handle_id`, as a loader does. Returns whether it was served.
    fn preload_page(&mut self, handle_id: u64, version: VersionId) -> Result<bool> {
        let (page, content) =
            (self.random.random_range(0..3), &self.versions[version.0 as usize - 1].1);
        let cells = page * PAGE_CELLS..(page + 1) * PAGE_CELLS;
        let is_missing = cells.start < self.kernel_length && !self.pages.contains_key(&page);
        let Some(values) = content.get(cells.clone()).filter(|_| is_missing) else {
            return Ok(false);
        };
        let (values, range) = (values.try_into().unwrap(), convert_to_bytes(cells));
        let expiry = self.validate_version()?;
        self.run_step(|state| {
            state.serve_preloaded_pages((handle_id, version), &range, 9, expiry)
        })?;
        self.pages.insert(page, (values, false));
        Ok(true)
    }

    fn read_cell(&mut self, handle_id: u64, index: usize) -> Result<()> {
        if self.attribute_expiry <= self.now {
            self.validate_version()?;
            self.send_attributes(false);
            let timeout = self.run_step(|state| state.admit_read(handle_id, handle_id as u32))?;
            self.attribute_expiry = self.now + timeout;
            let content = self.get_visible_content();
            assert_eq!(self.load_cell(handle_id, index)?, content.get(index).copied());
        }
        self.load_cell(handle_id, index).map(drop)
    }

    fn store_cell(&mut self, handle_id: u64, index: usize) -> Result<()> {
        let Some(old_value) = self.load_cell(handle_id, index)? else { return Ok(()) };
        let content = self.get_visible_content();
        // The daemon cannot refuse a store into a page that it is dropping.
        let is_dropped = self.running_outputs.contains(&Output::DropPages)
            || self.state.kernel_cache.has_pending_update();
        if content.get(index) == Some(&old_value) && !is_dropped {
            let value = self.draw_values()[0];
            self.mapping_handle_id = handle_id;
            self.settle_cells(&content, index..index + 1);
            let page = self.pages.get_mut(&(index / PAGE_CELLS)).unwrap();
            (page.0[index % PAGE_CELLS], page.1) = (value, true);
            self.descriptors.get_mut(&handle_id).unwrap().written.push(value);
            self.record_content();
        }
        Ok(())
    }

    /// Returns the first cell that `write` has changed.
    fn serve_write(&mut self, write: &Write, values: &[u32]) -> Result<usize> {
        self.run_step(|state| state.start_write(&mut write.clone()));
        let ranges = self.run_step(|state| state.plan_write(write))?;
        let Some(first_range) = ranges.first() else { return Ok(0) };
        let (mut cells, first_index) = (self.get_content(), count_cells(first_range.start));
        let base_index =
            if write.is_append() { first_index } else { count_cells(write.range.start) };
        for index in ranges.iter().flat_map(|it| count_cells(it.start)..count_cells(it.end)) {
            cells.resize(cells.len().max(index + 1), 0);
            cells[index] = values[index - base_index];
        }
        // `/proc` shows only some processes.
        let process_id = Some(write.handle_id as u32).filter(|_| self.random.random());
        self.run_step(|state| state.record_write(write, first_range.clone(), process_id, 0));
        self.contents.pop_if(|content| *content != cells && content.ends_with(&[0]));
        self.draft_cells = cells;
        self.run_step(|state| state.finish_append_call_if(|_| true));
        Ok(first_index)
    }

    fn write_cells(&mut self, handle_id: u64, index: usize) -> Result<()> {
        let Descriptor { flags, is_direct, .. } = self.descriptors[&handle_id];
        let (values, content) = (self.draw_values(), self.get_visible_content());
        let start = if flags.contains(OFlags::APPEND) {
            self.kernel_length
        } else {
            index.min(self.kernel_length)
        };
        let cells = start..start + values.len();
        for (index, &value) in cells.clone().zip(&values).filter(|_| !is_direct) {
            if index % PAGE_CELLS == 0 && index + PAGE_CELLS <= cells.end {
                self.pages.entry(index / PAGE_CELLS).or_default();
            }
            self.pages
                .entry(index / PAGE_CELLS)
                .and_modify(|page| page.0[index % PAGE_CELLS] = value);
        }
        let caller = Caller {
            thread_id: handle_id as u32,
            lock_owner: is_direct.then_some(LockOwner(handle_id)),
        };
        let write = Write {
            handle_id,
            range: convert_to_bytes(cells.clone()),
            origin: WriteOrigin::Call { flags, caller },
        };
        let result = self.serve_write(&write, &values);
        if is_direct {
            self.send_kernel_update();
        } else {
            let wrong_range =
                self.run_step(|state| state.find_wrong_pages(&write.range, result.is_ok()));
            self.drop_pages(wrong_range.unwrap_or_default());
            self.run_step(|state| {
                (state.finish_cached_write(false), state.schedule_kernel_update())
            });
        }
        let mut refused_values = values.iter().filter(|_| result.is_err());
        assert!(
            refused_values.all(|it| !self.get_content().contains(it)),
            "a refused write is applied"
        );
        let first_index = result?;
        self.run_step(|state| state.record_write_reply(&write));
        (self.kernel_length, self.attribute_expiry) = (self.kernel_length.max(cells.end), self.now);
        self.settle_cells(&content, first_index..first_index + values.len());
        self.descriptors.get_mut(&handle_id).unwrap().written.extend(values);
        Ok(())
    }

    fn resize(&mut self, handle_id: u64, length: usize) -> Result<()> {
        let (observed_length, byte_count) =
            (self.state.get_observed_length(), convert_to_bytes(0..length).end);
        self.send_kernel_update();
        let content = self.get_visible_content();
        if self.state.plan_resize(Some(handle_id), byte_count, observed_length)? {
            self.run_step(|state| state.resize(byte_count, 0));
            self.settle_cells(&content, length..usize::MAX);
        }
        self.set_kernel_length(length);
        Ok(())
    }

    fn open(&mut self, handle_id: u64) -> Result<()> {
        self.follow(InodeState::follow_version)?;
        self.state.accepts_new_readers().then_some(()).ok_or(Errno::ESTALE)?;
        self.send_attributes(false);
        let modes = [OFlags::RDONLY, OFlags::RDONLY, OFlags::RDWR, OFlags::RDWR, OFlags::WRONLY];
        let mut flags = modes[self.random.random_range(0..modes.len())];
        flags.set(OFlags::APPEND, is_writing(flags) && self.random.random_ratio(1, 2));
        flags.set(OFlags::TRUNC, is_writing(flags) && self.random.random_ratio(1, 8));
        let opener = flags.contains(OFlags::TRUNC).then(Default::default);
        if opener.is_some() {
            self.settle_cells(&self.get_visible_content(), 0..usize::MAX);
            (self.pages, self.kernel_length) = Default::default();
        }
        let handle = Handle::new(flags, handle_id as u32, handle_id as u32, None);
        let reply = self.run_step(|state| state.open_handle(handle_id, handle, opener, false));
        let (is_direct, takes_locks) =
            (reply.contains(FopenFlags::FOPEN_DIRECT_IO), self.random.random());
        let (seen, written) = Default::default();
        self.descriptors
            .insert(handle_id, Descriptor { flags, is_direct, takes_locks, seen, written });
        self.attribute_expiry = self.now;
        Ok(())
    }

    /// Serves a call of `handle_id` that commits on `trigger`. Its success acknowledges the handle's writes.
    fn acknowledge_writes(&mut self, handle_id: u64, trigger: CommitTrigger<'_>) -> Result<()> {
        self.write_back_pages(0..usize::MAX);
        if self.state.is_commit_due(trigger) {
            self.commit()?;
        }
        self.state.check_handle(handle_id)?;
        let written = &self.descriptors[&handle_id].written;
        assert!(
            written.iter().all(|it| self.settled_values.contains(it)),
            "one of {written:?} is lost"
        );
        Ok(())
    }

    fn close(&mut self, handle_id: u64) -> Result<()> {
        let caller = Caller { thread_id: handle_id as u32, lock_owner: Some(LockOwner(handle_id)) };
        let process_id = Some(caller.thread_id).filter(|_| self.random.random());
        let trigger =
            CommitTrigger::Close { handle_id, caller, process_id, may_have_duplicate: true };
        let result = self.acknowledge_writes(handle_id, trigger);
        self.lock.take_if(|lock| lock.handle_id == handle_id);
        self.descriptors.remove(&handle_id);
        self.run_step(|state| state.release_handle(handle_id));
        if self.state.is_commit_due(CommitTrigger::Release) { self.commit() } else { result }
    }

    fn toggle_lock(&mut self, handle_id: u64) -> Result<()> {
        let mode = LockMode::Exclusive;
        if self.lock.take_if(|lock| lock.handle_id == handle_id).is_some() {
            return self.acknowledge_writes(handle_id, CommitTrigger::Unlock(Some(mode)));
        }
        let (holder, current) = (LockOwnerId::Flock(handle_id), self.get_current_entry());
        let lock =
            Lock { holder, range: WHOLE_FILE, mode, inode_number: 1, handle_id, process_id: 0 };
        self.run_step(|state| state.record_lock_request(&lock))?;
        self.lock.is_none().then_some(()).ok_or(Errno::EAGAIN)?;
        self.write_back_pages(0..usize::MAX);
        self.run_step(|state| state.prepare_grant(&current));
        let _ = self.follow(|state, entry, now| state.force_version(entry, now, &[]));
        assert_eq!(self.state.entry.version, self.get_current_entry().version);
        self.send_attributes(true);
        self.run_step(|state| (state.clear_excess_range(), state.record_grant(&lock, false)));
        self.descriptors.get_mut(&handle_id).unwrap().seen.clear();
        self.lock = Some(lock);
        Ok(())
    }

    /// The watchdog runs meanwhile, and so does the daemon unless it `is_paused`.
    fn advance_time(&mut self, duration: Duration, is_paused: bool) {
        let end = self.now + duration;
        while self.now < end {
            for output in std::mem::take(&mut self.running_outputs) {
                match output {
                    Output::DropPages => self.drop_pages(ALL_PAGES),
                    _ if is_paused => self.running_outputs.push(output),
                    Output::StartRenewals => {
                        let expiry = self.validate_version().ok();
                        let continues = self.run_step(|state| state.renew_page_lease(expiry));
                        self.running_outputs.extend(continues.then_some(output));
                    }
                    _ => self.send_kernel_update(),
                }
            }
            self.now = end.min(self.now + RENEWAL_INTERVAL);
            if self.page_deadline.take_if(|deadline| *deadline <= self.now).is_some() {
                self.drop_pages(ALL_PAGES);
            }
        }
    }

    fn run_random_call(&mut self) -> Result<()> {
        let handle_id = self.random.random_range(1..=4);
        let choice = self.choices[self.random.random_range(0..self.choices.len())];
        let index = self.random.random_range(0..=self.kernel_length);
        self.now += Duration::from_millis(1);
        let Some(&Descriptor { flags, takes_locks, .. }) = self.descriptors.get(&handle_id) else {
            return self.open(handle_id);
        };
        let (is_readable, is_writer) = (!flags.contains(OFlags::WRONLY), is_writing(flags));
        // A descriptor that takes locks must map the file only under one.
        let has_lock = self.lock.as_ref().is_some_and(|lock| lock.handle_id == handle_id);
        let can_map = is_readable && (has_lock || !takes_locks);
        match choice {
            0..3 if is_readable => self.read_cell(handle_id, index)?,
            3..7 if can_map => _ = self.load_cell(handle_id, index)?,
            7 | 8 if can_map && is_writer => self.store_cell(handle_id, index)?,
            9..12 if is_writer => self.write_cells(handle_id, index)?,
            12 if is_writer => self.resize(handle_id, index + 1)?,
            13 => self.acknowledge_writes(handle_id, CommitTrigger::Rename)?,
            14 => self.close(handle_id)?,
            15..18 if takes_locks => self.toggle_lock(handle_id)?,
            18 | 19 if self.lock.is_none() => {
                let values = self.draw_values();
                self.add_version(&values[1..], choice == 18);
            }
            20 => self.advance_time(Duration::from_millis(100), false),
            21 => self.advance_time(Duration::from_secs(6), index % 2 == 0),
            22 if self.run_step(|state| state.may_miss_append()) => {
                self.follow(InodeState::follow_version)?;
                self.send_kernel_update();
            }
            _ => {}
        }
        Ok(())
    }
}

#[test]
fn preloads_that_outlast_their_version_or_their_handle_break_no_guarantee() {
    let count_preloads = |seed| {
        let (mut world, mut preload) = (World::new(seed), None);
        let run_step = |_: &usize| {
            let _ = world.run_random_call();
            let handle_id = world.random.random_range(1..=12);
            if world.state.find_handle(handle_id).is_some_and(Handle::is_readable) {
                preload = Some((handle_id, world.state.entry.version));
            }
            preload.is_some_and(|(id, version)| world.preload_page(id, version) == Ok(true))
        };
        (0..STEP_COUNT).filter(run_step).count()
    };
    let run_seed = |seed| {
        std::panic::catch_unwind(|| count_preloads(seed)).unwrap_or_else(|_| panic!("seed {seed}"))
    };
    let preload_count: usize = (0..SEED_COUNT / 2).map(run_seed).sum();
    assert!(preload_count > 1000, "only {preload_count} pages were preloaded");
}

#[test]
fn descriptors_see_one_fresh_content_and_lose_no_acknowledged_write() {
    let seed_count = std::env::var("INODE_SEED_COUNT").map_or(SEED_COUNT, |it| it.parse().unwrap());
    let mut failure_count = 0;
    for seed in 0..seed_count {
        let run_calls = || {
            let mut world = World::new(seed);
            (0..STEP_COUNT).filter(|_| world.run_random_call().is_err()).count()
        };
        failure_count +=
            std::panic::catch_unwind(run_calls).unwrap_or_else(|_| panic!("seed {seed}"));
    }
    assert!(
        failure_count < seed_count as usize * STEP_COUNT / 4,
        "{failure_count} calls have failed"
    );
}
