use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{IndexStorage, MemoryStorage};

const MARKER: LogMarker = LogMarker { log_id: 7, base_number: 1, start: 0, durable_end: 0 };

fn decode_complete_log(content: &[u8], marker: LogMarker) -> Option<Vec<u8>> {
    let LogContent { payload, defect } = decode_frames(content, marker);
    defect.is_none().then_some(payload)
}

/// A log on a simulated disk.
struct Writer {
    storage: MemoryStorage,
    file: LogFile,
    end: u64,
}

impl Writer {
    fn new() -> Self {
        Self { storage: MemoryStorage::default(), file: LogFile::new(false), end: 0 }
    }

    fn open_state_file(&self) -> ChecksummedBackend {
        ChecksummedBackend::new(self.storage.open().unwrap())
    }

    fn build_frame(&self, payload: &[u8]) -> Frame {
        let LogMarker { log_id, base_number, .. } = MARKER;
        Frame {
            log_id,
            base_number,
            start: self.end,
            payload: payload.to_vec(),
            ..Frame::default()
        }
    }

    fn append_frame(&mut self, payload: &[u8]) -> io::Result<()> {
        self.file.write_frame(&self.open_state_file(), &self.build_frame(payload))?;
        self.end += count_frame_pages(payload.len());
        Ok(())
    }

    fn write_confirmation(&self) {
        let frame = Frame { is_confirmation: true, ..self.build_frame(&[]) };
        self.file.write_frame(&self.open_state_file(), &frame).unwrap();
    }
}

#[test]
fn power_cut_keeps_every_durable_frame_and_the_torn_one_whole_or_not_at_all() {
    let (mut kept_count, mut dropped_count) = (0, 0);
    for seed in 0..600 {
        let (mut random, mut writer) = (ChaCha8Rng::seed_from_u64(seed), Writer::new());
        writer.append_frame(&[]).unwrap();
        if seed % 10 == 0 {
            // The later frames overwrite this one, and one of them may wrap around.
            writer.append_frame(&vec![1; (LOG_PAGE_COUNT as usize - 6) * PAYLOAD_BYTES]).unwrap();
        }
        let marker = LogMarker { start: writer.end, durable_end: writer.end, ..MARKER };
        let generate_payload = |random: &mut ChaCha8Rng| {
            Vec::from_iter((0..random.random_range(1..12_000)).map(|_| random.random::<u8>()))
        };
        let mut durable = Vec::new();
        for _ in 0..random.random_range(0..6) {
            let payload = generate_payload(&mut random);
            writer.append_frame(&payload).unwrap();
            durable.extend(payload);
        }
        if random.random() {
            writer.write_confirmation();
        }
        let (last_payload, mut is_durable) = (generate_payload(&mut random), false);
        let storage = writer.storage.clone();
        storage.lose_power_during(seed, || is_durable = writer.append_frame(&last_payload).is_ok());
        let LogContent { payload, defect } =
            read_frames(&writer.open_state_file(), marker).unwrap();
        assert_eq!(defect, None, "seed {seed}");
        if payload == durable && !is_durable {
            dropped_count += 1;
        } else {
            assert!(payload == [durable, last_payload].concat(), "seed {seed}");
            kept_count += usize::from(!is_durable);
        }
    }
    assert!(kept_count > 20 && dropped_count > 20, "{kept_count} kept, {dropped_count} dropped");
}

#[test]
fn damage_to_any_byte_of_a_confirmed_frame_is_an_error() {
    let mut writer = Writer::new();
    for payload in [&b"first"[..], &[2; 5000], b"last"] {
        writer.append_frame(payload).unwrap();
    }
    let (unconfirmed, last_offset) = (writer.storage.read_log(), 3 * PAGE_BYTES);
    writer.write_confirmation();
    let confirmed = writer.storage.read_log();
    for offset in 0..4 * PAGE_BYTES {
        let decode_damaged = |content: &[u8]| {
            let mut content = content.to_vec();
            content[offset] ^= 1 << (offset % 8);
            decode_complete_log(&content, MARKER).map(|payload| payload.len())
        };
        assert_eq!(decode_damaged(&confirmed), None, "offset {offset}");
        assert_eq!(decode_damaged(&unconfirmed), (offset >= last_offset).then_some(5005));
    }
}

#[test]
fn confirmation_does_not_stand_for_the_frame_that_has_overwritten_it() {
    let mut writer = Writer::new();
    writer.append_frame(b"first").unwrap();
    writer.write_confirmation();
    let earlier = writer.storage.read_log();
    (0..2).for_each(|byte| writer.append_frame(&[byte]).unwrap());
    // A copy of a running peer's log can have pages of both times.
    let mut content = writer.storage.read_log();
    content[..earlier.len()].copy_from_slice(&earlier);
    assert_eq!(decode_complete_log(&content, MARKER), None);
}

#[test]
fn log_is_refused_unless_it_continues_the_checkpoint() {
    let mut writer = Writer::new();
    (0..3).for_each(|byte| writer.append_frame(&[byte]).unwrap());
    let decode = |writer: &Writer, marker| decode_complete_log(&writer.storage.read_log(), marker);
    let marker = LogMarker { start: 1, durable_end: 1, ..MARKER };
    assert_eq!(decode(&writer, marker), Some(vec![1, 2]));
    // A checkpoint can become durable before the frame that started with it.
    assert_eq!(decode(&writer, LogMarker { start: 4, durable_end: 3, ..marker }), Some(vec![]));
    assert_eq!(decode(&writer, LogMarker { start: 4, durable_end: 4, ..marker }), None);
    assert_eq!(decode(&writer, LogMarker { log_id: 8, ..marker }), None);
    assert_eq!(decode(&writer, LogMarker { base_number: 0, ..marker }), None);
    writer.append_frame(&vec![0; (LOG_PAGE_COUNT as usize - 1) * PAYLOAD_BYTES]).unwrap();
    assert_eq!(decode(&writer, marker), None, "the ring has overwritten the next frame");
}

#[test]
fn defective_log_yields_the_frames_before_a_gap_or_a_missing_checkpoint() {
    let mut writer = Writer::new();
    (0..3).for_each(|byte| writer.append_frame(&[byte]).unwrap());
    let later_frame = Frame { base_number: 2, ..writer.build_frame(&[3]) };
    writer.file.write_frame(&writer.open_state_file(), &later_frame).unwrap();
    let mut content = writer.storage.read_log();
    assert_eq!(decode_frames(&content, MARKER).payload, [0, 1, 2]);
    content[PAGE_BYTES] ^= 1;
    assert_eq!(decode_frames(&content, MARKER).payload, [0]);
}

#[test]
fn layout_of_a_page_and_of_a_marker_does_not_change() {
    let frame = Frame { log_id: 1, base_number: 2, start: 3, payload: vec![9], ..Frame::default() };
    let page = frame.encode_pages();
    let fields = [1, 2, 3, 3, 4, 1, 9].map(u64::to_le_bytes);
    assert_eq!(page[..4], crc32fast::hash(&page[4..4096]).to_le_bytes());
    assert_eq!(&page[4..60], fields.as_flattened());
    let marker = LogMarker { log_id: 1, base_number: 2, start: 3, durable_end: 4 };
    assert_eq!(heronfs_proto::codec::encode_record(&marker)[..5], [3, 1, 2, 3, 4]);
}
