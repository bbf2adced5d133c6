//! The generations from which a log descends.
//!
//! Voters that were restored from images can be the quorum of an old configuration, and found a
//! generation that lacks committed entries. Its number does not show that, but its ancestry does. The
//! founder fixes the ancestry of a generation, and the members learn it when they join.

use std::sync::Arc;

use heronfs_proto::consensus::{Generation, LogPosition};

/// The number of generations in an ancestry. An older log is replaced without a comparison.
const MAX_LENGTH: usize = 64;

/// The value of [`heronfs_proto::consensus::ConsensusMessage::ancestry`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ancestry(pub(crate) Arc<[LogPosition]>);

fn get_generation(position: LogPosition) -> Generation {
    Generation::from_term(position.term)
}

impl Ancestry {
    /// Returns the ancestry of the generation that continues a log after `end`, with the entry `start`.
    pub(crate) fn continue_after(&self, end: LogPosition, start: LogPosition) -> Self {
        let positions = [self.list_ends_before(end), &[end, start]].concat();
        Self(positions[positions.len().saturating_sub(MAX_LENGTH)..].into())
    }

    /// Returns the known ends of the earlier generations in a log that has the entry `position`.
    fn list_ends_before(&self, position: LogPosition) -> &[LogPosition] {
        let count = self.0.iter().position(|it| get_generation(*it) == get_generation(position));
        &self.0[..count.unwrap_or(0)]
    }

    /// Returns whether a log that has the entry `position` is known to have each committed entry up to
    /// `entry`, which is of an earlier generation.
    pub(crate) fn has_entry(&self, position: LogPosition, entry: LogPosition) -> bool {
        let mut ends = self.list_ends_before(position).iter();
        ends.any(|end| get_generation(*end) == get_generation(entry) && entry <= *end)
    }

    /// Returns whether a log that has the entry `position` is known to lack `committed`, an entry of
    /// an earlier generation.
    pub(crate) fn lacks_entry(&self, position: LogPosition, committed: LogPosition) -> bool {
        let generation = get_generation(committed);
        let mut ends = self.list_ends_before(position).iter();
        // Generation 0 has only the founders' first states, which can differ.
        (Generation(1)..get_generation(position)).contains(&generation)
            && ends
                .rfind(|end| get_generation(**end) <= generation)
                .is_some_and(|end| *end < committed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_position(generation: u64, index: u64) -> LogPosition {
        LogPosition { term: Generation(generation).first_term() + 1, index }
    }

    #[test]
    fn log_lacks_the_entries_after_the_end_of_a_generation_and_those_of_other_generations() {
        let ancestry = Ancestry::default()
            .continue_after(build_position(2, 10), build_position(4, 11))
            .continue_after(build_position(4, 20), build_position(6, 21));
        let lacks_entry = |generation, index| {
            ancestry.lacks_entry(build_position(6, 30), build_position(generation, index))
        };
        assert!(
            lacks_entry(2, 11) && lacks_entry(3, 11) && lacks_entry(4, 21) && lacks_entry(5, 9)
        );
        assert!(!lacks_entry(2, 10) && !lacks_entry(4, 20) && !lacks_entry(6, 40));
        assert!(!lacks_entry(1, 5), "the end of generation 1 is unknown");
        assert!(!ancestry.lacks_entry(build_position(7, 30), build_position(2, 11)));
    }
}
