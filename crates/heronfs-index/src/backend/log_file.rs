//! The file of the write-ahead log: a ring of pages, each with a header and a checksum.
//!
//! A *frame* is the consecutive pages of one write and one fsync, and starts only after the previous one
//! is durable. So a page of a later frame proves that a damaged frame was not torn by a power cut. No
//! page is written twice in one pass over the ring, so a torn write cannot damage an earlier frame.
//!
//! A *confirmation* is that proof for the last frame: the page of a frame that ends where it starts. It
//! has no fsync, and the next frame overwrites it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use redb::StorageBackend;
use serde::{Deserialize, Serialize};

use super::{ChecksummedBackend, PAGE_BYTES};

/// The page at a position is at this remainder of it in the file.
pub(crate) const LOG_PAGE_COUNT: u64 = 2048;
pub(crate) const LOG_BYTES: u64 = LOG_PAGE_COUNT * PAGE_BYTES as u64;
/// The file doubles, by up to this many zeros at a time. The fsync of an overwrite changes no metadata.
const GROWTH_BYTES: u64 = 256 << 10;
/// A page starts with a CRC-32 of its remainder, and the fields of [`PageHeader`].
const CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = CHECKSUM_BYTES + 6 * 8;
const PAYLOAD_BYTES: usize = PAGE_BYTES - HEADER_BYTES;

/// What a checkpoint stores of the log that continues it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogMarker {
    /// A random number. The pages of other logs are ignored.
    pub(crate) log_id: u64,
    /// The number of the latest checkpoint with a change that is in no frame. Later frames need it.
    pub(crate) base_number: u64,
    /// The position of the first frame that the checkpoint does not include.
    pub(crate) start: u64,
    /// The pages before this position were durable.
    pub(crate) durable_end: u64,
}

#[derive(Clone, Copy, Debug)]
struct PageHeader {
    log_id: u64,
    base_number: u64,
    position: u64,
    frame_start: u64,
    frame_end: u64,
    payload_bytes: u64,
}

impl PageHeader {
    /// Fills `page`, which is zero.
    fn encode_page(self, payload: &[u8], page: &mut [u8]) {
        let Self { log_id, base_number, position, frame_start, frame_end, payload_bytes } = self;
        let fields = [log_id, base_number, position, frame_start, frame_end, payload_bytes];
        page[CHECKSUM_BYTES..HEADER_BYTES]
            .copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
        page[HEADER_BYTES..][..payload.len()].copy_from_slice(payload);
        let checksum = crc32fast::hash(&page[CHECKSUM_BYTES..]);
        page[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    }

    /// Returns the header and the payload of `page`, unless its checksum is wrong.
    fn decode_page(page: &[u8]) -> Option<(Self, &[u8])> {
        let (checksum, body) = page.split_first_chunk::<CHECKSUM_BYTES>()?;
        let fields = body.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        let [log_id, base_number, position, frame_start, frame_end, payload_bytes] = fields;
        let header = Self { log_id, base_number, position, frame_start, frame_end, payload_bytes };
        let payload = page[HEADER_BYTES..].get(..payload_bytes as usize)?;
        (u32::from_le_bytes(*checksum) == crc32fast::hash(body)).then_some((header, payload))
    }
}

/// The content of one write.
#[derive(Debug, Default)]
pub(crate) struct Frame {
    pub(crate) log_id: u64,
    pub(crate) base_number: u64,
    /// The position of its first page.
    pub(crate) start: u64,
    pub(crate) payload: Vec<u8>,
    pub(crate) is_confirmation: bool,
}

/// Returns the number of pages of a frame with `payload_bytes`.
pub(crate) fn count_frame_pages(payload_bytes: usize) -> u64 {
    payload_bytes.div_ceil(PAYLOAD_BYTES).max(1) as u64
}

impl Frame {
    fn encode_pages(&self) -> Vec<u8> {
        let Self { log_id, base_number, start: frame_start, ref payload, is_confirmation } = *self;
        let page_count = count_frame_pages(payload.len());
        let frame_end = frame_start + if is_confirmation { 0 } else { page_count };
        let mut payloads = payload.chunks(PAYLOAD_BYTES);
        let mut pages = vec![0; page_count as usize * PAGE_BYTES];
        for (page, position) in pages.chunks_mut(PAGE_BYTES).zip(frame_start..) {
            let payload = payloads.next().unwrap_or_default();
            let payload_bytes = payload.len() as u64;
            PageHeader { log_id, base_number, position, frame_start, frame_end, payload_bytes }
                .encode_page(payload, page);
        }
        pages
    }
}

#[derive(Debug)]
enum FileState {
    /// The first frame opens the file.
    Unopened {
        should_truncate: bool,
    },
    Open {
        file: ChecksummedBackend,
        length: u64,
    },
    Closed,
}

/// The writer of one log. Clones share it.
#[derive(Clone, Debug)]
pub(crate) struct LogFile(Arc<Mutex<FileState>>);

impl LogFile {
    /// Unless `should_truncate`, the log overwrites the blocks of the previous one.
    pub(crate) fn new(should_truncate: bool) -> Self {
        Self(Arc::new(Mutex::new(FileState::Unopened { should_truncate })))
    }

    /// Writes `frame` to the log beside `state_file`.
    pub(crate) fn write_frame(
        &self,
        state_file: &ChecksummedBackend,
        frame: &Frame,
    ) -> io::Result<()> {
        let state = &mut *self.0.lock();
        if let FileState::Unopened { should_truncate } = *state {
            let file = state_file.open_log(true)?;
            if should_truncate {
                file.set_len(0)?;
            }
            *state = FileState::Open { length: file.len()?, file };
        }
        let FileState::Open { file, length } = state else {
            return Err(io::Error::other("the log of the index is closed"));
        };
        if file.len()? < *length {
            return Err(io::Error::other("the log of the index was truncated"));
        }
        let (mut pages, offset) =
            (frame.encode_pages(), frame.start % LOG_PAGE_COUNT * PAGE_BYTES as u64);
        let wrapped_pages = pages.split_off(pages.len().min((LOG_BYTES - offset) as usize));
        let end_offset = offset + pages.len() as u64;
        if end_offset > *length {
            *length = end_offset.next_power_of_two().min(end_offset.next_multiple_of(GROWTH_BYTES));
            pages.resize((*length - offset) as usize, 0);
            file.set_len(*length)?;
        }
        file.write(offset, &pages)?;
        if !wrapped_pages.is_empty() {
            file.write(0, &wrapped_pages)?;
        }
        if frame.is_confirmation { Ok(()) } else { Ok(file.sync_data()?) }
    }

    /// Calls [`ChecksummedBackend::verify_bytes`] while no frame is written, if the file is open.
    pub(crate) fn verify_bytes(&self, offset: u64, byte_count: u64) -> io::Result<Option<u64>> {
        let FileState::Open { file, .. } = &*self.0.lock() else { return Ok(None) };
        file.verify_bytes(offset, byte_count)
    }

    /// Waits for a running write, and makes later ones fail, so that the file can be opened again.
    pub(crate) fn stop_writes(&self) {
        *self.0.lock() = FileState::Closed;
    }
}

/// The part of a log that continues a checkpoint.
#[derive(Debug)]
pub(crate) struct LogContent {
    /// The joined payloads of the consecutive frames after the checkpoint.
    pub(crate) payload: Vec<u8>,
    /// Why those are not all that were durable. Only the last frame may be incomplete.
    pub(crate) defect: Option<&'static str>,
}

/// Reads the frames after `marker` from the log beside `state_file`.
pub(crate) fn read_frames(
    state_file: &ChecksummedBackend,
    marker: LogMarker,
) -> io::Result<LogContent> {
    let file = match state_file.open_log(false) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let defect = Some("the write-ahead log is missing");
            return Ok(LogContent { payload: Vec::new(), defect });
        }
        result => result?,
    };
    let mut content = vec![0; file.len()?.min(LOG_BYTES) as usize];
    file.read(0, &mut content)?;
    Ok(decode_frames(&content, marker))
}

fn decode_frames(content: &[u8], marker: LogMarker) -> LogContent {
    let pages = content.chunks_exact(PAGE_BYTES).filter_map(PageHeader::decode_page);
    let pages = pages.filter(|(header, _)| header.log_id == marker.log_id);
    let pages = BTreeMap::from_iter(pages.map(|page| (page.0.position, page)));
    let (mut payload, mut position) = (Vec::new(), marker.start);
    while let Some((PageHeader { base_number, frame_start, frame_end, .. }, _)) =
        pages.get(&position)
        && *base_number <= marker.base_number
        && *frame_start == position
        && *frame_end > position
        && let frame_pages = pages.range(position..*frame_end)
        && frame_pages.clone().count() as u64 == frame_end - position
    {
        frame_pages.for_each(|(_, (_, part))| payload.extend_from_slice(part));
        position = *frame_end;
    }
    let defect = match pages.values().next_back() {
        None => Some("the write-ahead log belongs to another state file, or is damaged"),
        Some((last_header, _)) if last_header.frame_end < marker.durable_end => {
            Some("the write-ahead log is older than the state file, or is damaged")
        }
        Some((last_header, _)) if last_header.base_number > marker.base_number => {
            Some("the state file is older than the write-ahead log")
        }
        Some(_) => pages.values().any(|(header, _)| header.frame_start > position).then_some(
            "a durable frame of the write-ahead log is damaged, or the state file is older",
        ),
    };
    LogContent { payload, defect }
}

#[cfg(test)]
mod tests;
