//! A set of ring keys: the ranges around all positions of one peer.

use std::ops::RangeInclusive;
use std::sync::Arc;

use heronfs_proto::replica::KeyRange;
use heronfs_proto::{MAX_POSITION_COUNT, RingKey};

/// Sorted intervals that neither overlap nor touch, so equal sets compare equal.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct KeySet(Arc<[RangeInclusive<RingKey>]>);

impl KeySet {
    pub fn from_ranges(ranges: impl IntoIterator<Item = KeyRange>) -> Self {
        let mut intervals = Vec::from_iter(ranges.into_iter().flat_map(KeyRange::split_at_zero));
        intervals.sort_unstable_by_key(|keys| *keys.start());
        intervals.dedup_by(|next, keys| {
            let is_contiguous = next.start().0 <= keys.end().0.saturating_add(1);
            if is_contiguous {
                *keys = *keys.start()..=*keys.end().max(next.end());
            }
            is_contiguous
        });
        Self(intervals.into())
    }

    /// Returns the set that a message states. A peer needs at most one range for each position.
    pub fn from_message(range: KeyRange, extra_ranges: Vec<KeyRange>) -> Self {
        Self::from_ranges([range].into_iter().chain(extra_ranges).take(MAX_POSITION_COUNT.into()))
    }

    /// Returns the arguments of [`Self::from_message`]. One range comes back unchanged, as a peer of
    /// 0.2.0 expects. The set must not be empty.
    pub fn to_message(&self) -> (KeyRange, Vec<KeyRange>) {
        let build_range = |keys: &RangeInclusive<RingKey>| KeyRange {
            after: RingKey(keys.start().0.wrapping_sub(1)),
            last: *keys.end(),
        };
        let mut ranges = Vec::from_iter(self.0.iter().map(build_range));
        let mut last = ranges.pop().expect("a subscription has at least one key");
        match ranges.first() {
            None if last.after == last.last => last = KeyRange::ALL,
            Some(first) if first.after == last.last => last.last = ranges.remove(0).last,
            _ => {}
        }
        (last, ranges)
    }

    pub fn contains(&self, key: RingKey) -> bool {
        let index = self.0.partition_point(|keys| *keys.end() < key);
        self.0.get(index).is_some_and(|keys| keys.contains(&key))
    }

    /// Returns whether the set includes every key of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|keys| {
            let index = self.0.partition_point(|own| own.end() < keys.end());
            self.0.get(index).is_some_and(|own| own.start() <= keys.start())
        })
    }

    /// Returns the keys that are in exactly one of the two sets, in increasing order.
    pub fn list_differences(&self, other: &Self) -> Vec<RangeInclusive<RingKey>> {
        // Membership in the difference flips at each bound of either set.
        let list_bounds =
            |keys: &RangeInclusive<RingKey>| [keys.start().0.into(), u128::from(keys.end().0) + 1];
        let mut bounds = Vec::from_iter(self.0.iter().chain(&*other.0).flat_map(list_bounds));
        bounds.sort_unstable();
        let intervals = bounds.chunks_exact(2).filter(|pair| pair[0] < pair[1]);
        intervals.map(|pair| RingKey(pair[0] as u64)..=RingKey((pair[1] - 1) as u64)).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Generates bounds around zero, so that equal ones and wrapping are frequent.
    fn generate_range() -> impl Strategy<Value = KeyRange> {
        let generate_key = || (-6..6i64).prop_map(|value| RingKey(value as u64));
        (generate_key(), generate_key()).prop_map(|(after, last)| KeyRange { after, last })
    }

    proptest! {
        #[test]
        fn sets_agree_with_their_ranges(
            ranges in vec(generate_range(), 1..4),
            other_ranges in vec(generate_range(), 0..4),
        ) {
            let [set, other] = [&ranges, &other_ranges].map(|it| KeySet::from_ranges(it.clone()));
            let (differences, mut is_covered) = (set.list_differences(&other), true);
            prop_assert!(differences.is_sorted_by(|keys, next| keys.end() < next.start()));
            for key in (-7..7i64).map(|value| RingKey(value as u64)) {
                let [is_own, is_other] =
                    [&ranges, &other_ranges].map(|it| it.iter().any(|range| range.contains(key)));
                prop_assert_eq!(set.contains(key), is_own);
                prop_assert_eq!(differences.iter().any(|it| it.contains(&key)), is_own != is_other);
                is_covered &= is_own || !is_other;
            }
            prop_assert_eq!(set.covers(&other), is_covered);
            let (range, extra_ranges) = set.to_message();
            prop_assert!(extra_ranges.len() < ranges.len());
            prop_assert_eq!(KeySet::from_message(range, extra_ranges), set);
        }

        #[test]
        fn single_range_is_sent_unchanged(range in generate_range()) {
            let expected = if range.after == range.last { KeyRange::ALL } else { range };
            prop_assert_eq!(KeySet::from_ranges([range]).to_message(), (expected, Vec::new()));
        }
    }
}
