//! The order in which a blob stores the chunks of its content (`journal/striping.md`).
//!
//! A striped blob is a permutation of its content, so holders, caches and repair treat it like any
//! other blob. IDs, hashes and capabilities all refer to the stored order.
//!
//! The content is distributed in *rounds*. In each round, every open segment takes the next chunk,
//! in the order of the segments. A segment is open from its start round until it is full. The last
//! chunk, which may be short, is always the last stored chunk.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::CHUNKS_PER_SEGMENT;

/// The largest number of segments that are open in one round.
pub const MAX_STRIPE_WIDTH: u32 = 16;

/// For each segment after the first, the number of rounds between the start of the previous segment
/// and its own. It is empty if the blob stores its content in order.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Striping(Vec<u8>);

impl fmt::Debug for Striping {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Striping {
    /// The content is stored in order.
    pub const NONE: Self = Self(Vec::new());

    /// Returns the striping of a blob whose `chunk_count` is known from the start.
    pub fn from_chunk_count(chunk_count: u32) -> Self {
        let mut planner = StripePlanner::default();
        while planner.assign_chunk(chunk_count, true).is_some() {}
        planner.build_striping()
    }

    /// Returns whether the stored order may differ from that of the content.
    pub fn is_striped(&self) -> bool {
        !self.0.is_empty()
    }

    /// Returns the largest number of segments that start within [`CHUNKS_PER_SEGMENT`] rounds.
    pub fn compute_width(&self) -> usize {
        let count_segments = |first_index: usize| {
            let rounds = self.0[first_index..].iter().scan(0, |round, &delay| {
                *round += u32::from(delay);
                Some(*round)
            });
            1 + rounds.take_while(|&round| round < CHUNKS_PER_SEGMENT).count()
        };
        (0..self.0.len()).map(count_segments).max().unwrap_or(1)
    }

    /// Returns whether this can describe a blob of `chunk_count` chunks.
    pub fn is_valid(&self, chunk_count: u32) -> bool {
        !self.is_striped()
            || self.0.len() + 1 == chunk_count.div_ceil(CHUNKS_PER_SEGMENT) as usize
                && self.0.iter().all(|&delay| u32::from(delay) <= CHUNKS_PER_SEGMENT)
                && self.compute_width() <= MAX_STRIPE_WIDTH as usize
    }

    /// Returns the stored index of each of the `chunk_count` chunks of the content, in order.
    pub fn list_stored_indexes(&self, chunk_count: u32) -> Vec<u32> {
        let mut start_rounds = vec![0];
        for segment_index in 1..chunk_count.div_ceil(CHUNKS_PER_SEGMENT) as usize {
            let delay = self.0.get(segment_index - 1).map_or(CHUNKS_PER_SEGMENT, |&it| it.into());
            start_rounds.push(start_rounds[segment_index - 1] + delay);
        }
        let mut indexes = Vec::from_iter(0..chunk_count);
        indexes[..chunk_count.saturating_sub(1) as usize].sort_by_key(|index| {
            start_rounds[(index / CHUNKS_PER_SEGMENT) as usize] + index % CHUNKS_PER_SEGMENT
        });
        indexes
    }
}

/// Chooses the [`Striping`] of a blob while its content arrives.
///
/// A segment opens only once the content is known to reach it. So a blob has as many segments as
/// without striping, wherever its input ends, and the width follows the length of the lookahead.
#[derive(Clone, Debug, Default)]
pub struct StripePlanner {
    /// The start round of each segment that has opened.
    start_rounds: Vec<u32>,
    /// The number of segments that have had all their rounds.
    closed_count: u32,
    round: u32,
    /// The segment that takes the next chunk of `round`.
    next_segment_index: u32,
    assigned_count: u32,
}

impl StripePlanner {
    /// Returns the stored index of the next chunk of a content that has at least `known_count` chunks,
    /// or exactly that many if `is_exact`. The result is `None` if that depends on further input.
    /// `known_count` never decreases, and does not change once it is exact.
    pub fn assign_chunk(&mut self, known_count: u32, is_exact: bool) -> Option<u32> {
        let content_index = self.assigned_count;
        if content_index >= known_count {
            return None;
        }
        let last_index = known_count - 1;
        let stored_index = loop {
            if is_exact && content_index == last_index {
                break last_index;
            }
            if self.next_segment_index == self.closed_count {
                self.open_segments(known_count, is_exact);
            }
            let bit = self.round - self.start_rounds[self.next_segment_index as usize];
            let stored_index = self.next_segment_index * CHUNKS_PER_SEGMENT + bit;
            let is_available = stored_index < last_index || stored_index == content_index;
            if !is_available && !is_exact {
                return None;
            }
            self.advance_turn();
            if is_available {
                break stored_index;
            }
        };
        self.assigned_count += 1;
        Some(stored_index)
    }

    /// Returns the number of open segments.
    pub fn get_width(&self) -> u32 {
        self.start_rounds.len() as u32 - self.closed_count
    }

    /// Returns the striping, once every chunk is assigned.
    pub fn build_striping(&self) -> Striping {
        let mut delays =
            Vec::from_iter(self.start_rounds.windows(2).map(|pair| (pair[1] - pair[0]) as u8));
        if delays.iter().all(|&delay| u32::from(delay) == CHUNKS_PER_SEGMENT) {
            return Striping::default();
        }
        // A segment that has only the last chunk never opens.
        let segment_count = self.assigned_count.div_ceil(CHUNKS_PER_SEGMENT);
        delays.resize(segment_count as usize - 1, CHUNKS_PER_SEGMENT as u8);
        Striping(delays)
    }

    fn open_segments(&mut self, known_count: u32, is_exact: bool) {
        let mut max_width = MAX_STRIPE_WIDTH;
        if is_exact {
            // Groups of equal width avoid a narrow last one. A short last segment ends early anyway.
            let segment_count = (known_count + CHUNKS_PER_SEGMENT / 2) / CHUNKS_PER_SEGMENT;
            let remaining_count = segment_count.saturating_sub(self.closed_count);
            if remaining_count > MAX_STRIPE_WIDTH {
                max_width = remaining_count.div_ceil(remaining_count.div_ceil(MAX_STRIPE_WIDTH));
            }
        }
        while self.get_width() == 0
            || self.get_width() < max_width
                && self.start_rounds.len() as u32 * CHUNKS_PER_SEGMENT + 1 < known_count
        {
            self.start_rounds.push(self.round);
        }
    }

    fn advance_turn(&mut self) {
        self.next_segment_index += 1;
        if self.next_segment_index as usize == self.start_rounds.len() {
            self.round += 1;
            let is_closed = |start_round: &u32| start_round + CHUNKS_PER_SEGMENT <= self.round;
            self.closed_count = self.start_rounds.partition_point(is_closed) as u32;
            self.next_segment_index = self.closed_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Plans `chunk_count` chunks, of which `lookaheads` in turn are known before each assignment.
    fn plan_stream(chunk_count: u32, lookaheads: &[u32]) -> (Vec<u32>, Striping) {
        let (mut planner, mut indexes, mut input_count) = (StripePlanner::default(), vec![], 0);
        for lookahead in lookaheads.iter().cycle().take(chunk_count as usize) {
            input_count = input_count.max(indexes.len() as u32 + lookahead);
            indexes.push(loop {
                let is_exact = input_count > chunk_count;
                match planner.assign_chunk(input_count.min(chunk_count), is_exact) {
                    Some(index) => break index,
                    None => input_count += 1,
                }
                let max_lookahead = lookaheads.iter().max().unwrap() + 1;
                assert!(input_count <= indexes.len() as u32 + max_lookahead);
            });
        }
        (indexes, planner.build_striping())
    }

    #[test]
    fn consecutive_chunks_go_to_the_segments_in_turn() {
        let indexes = Striping::from_chunk_count(256).list_stored_indexes(256);
        assert_eq!(indexes[..6], [0, 64, 128, 192, 1, 65]);
        let indexes = Striping::from_chunk_count(67).list_stored_indexes(67);
        assert_eq!((&indexes[..6], &indexes[64..]), (&[0, 64, 1, 65, 2, 3][..], &[62, 63, 66][..]));
    }

    #[test]
    fn groups_have_equal_widths() {
        for (chunk_count, expected_widths) in
            [(1024, [16, 0]), (1030, [16, 1]), (1088, [9, 8]), (2048, [16, 16])]
        {
            let Striping(delays) = Striping::from_chunk_count(chunk_count);
            let mut widths = delays.split(|&delay| delay == 64).map(|group| group.len() + 1);
            assert_eq!([(); 2].map(|()| widths.next().unwrap_or(0)), expected_widths);
        }
    }

    #[test]
    fn content_without_lookahead_or_a_second_segment_is_stored_in_order() {
        assert_eq!(plan_stream(300, &[1]), (Vec::from_iter(0..300), Striping::default()));
        for chunk_count in [0, 1, 64, 65] {
            assert!(!Striping::from_chunk_count(chunk_count).is_striped());
        }
    }

    #[test]
    fn striping_is_invalid_with_a_wrong_length_delay_or_width() {
        let is_valid = |delays: &[u8], chunk_count| Striping(delays.into()).is_valid(chunk_count);
        assert!(is_valid(&[0, 64], 129) && is_valid(&[4; 16], 17 * 64));
        assert!(!is_valid(&[0, 64], 128) && !is_valid(&[0], 129));
        assert!(!is_valid(&[65], 128) && !is_valid(&[3; 16], 17 * 64));
    }

    proptest! {
        #[test]
        fn striping_reproduces_the_assignments_of_any_stream(
            chunk_count in prop_oneof![1..3000u32, (1..40u32, 0..3u32).prop_map(|(a, b)| 64 * a + b)],
            lookaheads in prop::collection::vec(prop_oneof![1..4u32, 1..200u32, 1..4000u32], 1..90),
        ) {
            let (mut indexes, striping) = plan_stream(chunk_count, &lookaheads);
            prop_assert!(striping.is_valid(chunk_count));
            prop_assert_eq!(&striping.list_stored_indexes(chunk_count), &indexes);
            prop_assert_eq!(indexes.last(), Some(&(chunk_count - 1)));
            indexes.sort_unstable();
            prop_assert!(indexes.into_iter().eq(0..chunk_count));
        }
    }
}
