//! The bytes that a run has received and not passed.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

#[derive(Default)]
pub(super) struct Buffer {
    /// It ends with the last piece that was added, and can have gaps.
    pub range: Range<u64>,
    /// Each with its offset, in order.
    pub pieces: VecDeque<(u64, Bytes)>,
}

fn get_end((start, piece): &(u64, Bytes)) -> u64 {
    start + piece.len() as u64
}

impl Buffer {
    pub fn new(offset: u64) -> Self {
        Self { range: offset..offset, pieces: VecDeque::new() }
    }

    pub fn push_piece(&mut self, start: u64, piece: Bytes) {
        self.range.end = start + piece.len() as u64;
        self.pieces.push_back((start, piece));
    }

    /// Returns the bytes of `range`, unless any is missing.
    pub fn get_pieces(&self, range: &Range<u64>) -> Option<Vec<Bytes>> {
        let slice_piece = |(start, piece): &(u64, Bytes)| {
            let end = piece.len().min((range.end - start) as usize);
            piece.slice(range.start.saturating_sub(*start) as usize..end)
        };
        let pieces =
            self.iter_pieces_after(range.start).take_while(|(start, _)| *start < range.end);
        let pieces = Vec::from_iter(pieces.map(slice_piece));
        let byte_count: usize = pieces.iter().map(Bytes::len).sum();
        (byte_count as u64 == range.end - range.start).then_some(pieces)
    }

    /// Like [`Self::get_pieces`], and removes the pieces that are wholly within `range`.
    pub fn take_pieces(&mut self, range: &Range<u64>) -> Option<Vec<Bytes>> {
        let pieces = self.get_pieces(range)?;
        let first_index = self.pieces.partition_point(|(start, _)| *start < range.start);
        let end_index = self.pieces.partition_point(|piece| get_end(piece) <= range.end);
        self.pieces.drain(first_index..end_index.max(first_index));
        Some(pieces)
    }

    pub fn count_bytes_after(&self, offset: u64) -> u64 {
        self.iter_pieces_after(offset).map(|piece| get_end(piece) - piece.0.max(offset)).sum()
    }

    pub fn remove_pieces_before(&mut self, offset: u64) {
        while let Some(piece) = self.pieces.pop_front_if(|piece| get_end(piece) <= offset) {
            self.range.start = get_end(&piece);
        }
    }

    fn iter_pieces_after(&self, offset: u64) -> impl Iterator<Item = &(u64, Bytes)> {
        self.pieces.range(self.pieces.partition_point(|piece| get_end(piece) <= offset)..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_with_a_taken_piece_is_missing_and_a_partly_taken_piece_stays() {
        let mut buffer = Buffer::new(10);
        for start in [10, 20, 30, 40] {
            buffer.push_piece(start.into(), Vec::from_iter(start..start + 10u8).into());
        }
        assert_eq!(buffer.take_pieces(&(15..35)).unwrap().concat(), Vec::from_iter(15..35));
        assert_eq!(buffer.take_pieces(&(42..44)).unwrap().concat(), [42, 43]);
        for range in [9..11, 15..21, 20..30, 29..31, 10..50, 49..51] {
            assert_eq!(buffer.get_pieces(&range), None, "{range:?}");
        }
        assert_eq!(buffer.get_pieces(&(30..50)).unwrap().concat(), Vec::from_iter(30..50));
        assert_eq!(buffer.count_bytes_after(15), 25);
    }
}
