//! The copies on good availability tiers that a placement intends for each chunk.

use heronfs_proto::AvailabilityTier;

/// As in a placement, the tiers of this many copies matter.
pub(crate) const BEST_TIER_COPY_COUNT: usize = 4;

/// Element `i` is the number of copies that must be on the tier with index `i` or a better one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TierRequirement([usize; AvailabilityTier::ALL.len()]);

fn count_within(tier_index: usize, tiers: impl Iterator<Item = AvailabilityTier>) -> usize {
    tiers.filter(|tier| tier.get_index() <= tier_index).count()
}

impl TierRequirement {
    /// Returns the requirement of a placement whose candidates have `tiers`, best first. It is
    /// empty if all of them have one tier.
    pub(crate) fn from_placement(tiers: &[AvailabilityTier], target_copies: usize) -> Self {
        let worst_index = tiers.iter().map(|tier| tier.get_index()).max().unwrap_or(0);
        Self(std::array::from_fn(|index| {
            let count = count_within(index, tiers.iter().copied().take(target_copies));
            if index < worst_index { count.min(BEST_TIER_COPY_COUNT) } else { 0 }
        }))
    }

    /// Returns the sum, over all tiers, of the copies that holders with `tiers` lack.
    pub(crate) fn compute_deficit(
        &self,
        tiers: impl Iterator<Item = AvailabilityTier> + Clone,
    ) -> usize {
        let counts = self.0.iter().enumerate();
        counts.map(|(index, count)| count.saturating_sub(count_within(index, tiers.clone()))).sum()
    }
}
