//! Sans-IO measurement of a peer's uptime, and the availability tier that follows from it.
//!
//! A *night off* is a day on which the peer was off during its worst hour of the day. That needs no
//! time zone, and also counts for a laptop that is absent by day. `journal/availability-tiers.md`
//! has the reasons for the limits.

use std::collections::VecDeque;

use heronfs_proto::AvailabilityTier;
use heronfs_proto::ring::PeerInfo;
use serde::{Deserialize, Serialize};

const HOUR_SECONDS: u64 = 3600;
const HOURS_PER_DAY: usize = 24;
/// A tier follows from this many nights.
const RATED_NIGHT_COUNT: usize = 28;
/// A shorter history includes no weekend for certain, and gives no tier.
const MIN_NIGHT_COUNT: usize = 7;
/// A peer gains the best tier of a history only with at most [`MAX_PROMOTION_OFF_COUNT`] nights off in
/// this many. One that is usually on has a perfect month 4 times in 10, and would attract copies.
const PROMOTION_NIGHT_COUNT: usize = 2 * RATED_NIGHT_COUNT;
const MAX_PROMOTION_OFF_COUNT: usize = 3;
/// The earliest nights only decide whether a peer near a limit keeps the better tier.
const MAX_NIGHT_COUNT: usize = PROMOTION_NIGHT_COUNT + RATED_NIGHT_COUNT;
const HISTORY_HOURS: usize = (MAX_NIGHT_COUNT + 1) * HOURS_PER_DAY;
/// The most nights off in [`RATED_NIGHT_COUNT`] for each tier of a history but the worst.
const TIER_LIMITS: [(usize, AvailabilityTier); 3] = [
    (1, AvailabilityTier::RARELY_OFF),
    (6, AvailabilityTier::SOMETIMES_OFF),
    (12, AvailabilityTier::OFTEN_OFF),
];
/// A peer loses its tier only this many nights beyond the limit, so one weekend changes nothing.
const HYSTERESIS_NIGHT_COUNT: usize = 3;
/// More nights off in [`RATED_NIGHT_COUNT`] override the setting `always-on`, until one is left.
const MAX_ALWAYS_ON_OFF_COUNT: usize = TIER_LIMITS[0].0 + HYSTERESIS_NIGHT_COUNT;
/// Peers have habits if the variance of their nights off is this many times that of equal peers with
/// independent nights. Equal peers that draw each weekend as a whole have a ratio of 1.9.
const MIN_HABIT_VARIANCE_RATIO: f64 = 5.0;

/// The seconds that a peer ran in each recent hour. Times are seconds since the Unix epoch. A
/// wrong clock can only make the result wrong, which affects rank and never safety.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UptimeHistory {
    /// The start of the observation. It is within the first hour of `up_seconds`.
    start_time: u64,
    /// The end of the observation. It is within the last hour of `up_seconds`.
    end_time: u64,
    up_seconds: VecDeque<u16>,
}

impl UptimeHistory {
    /// Starts a history at `time`.
    pub fn new(time: u64) -> Self {
        Self { start_time: time, end_time: time, up_seconds: [0].into() }
    }

    /// Records that the peer ran for the `running_seconds` before `time`, and not otherwise since
    /// the last call.
    pub fn record_uptime(&mut self, time: u64, running_seconds: u64) {
        if time + HOUR_SECONDS * (HOURS_PER_DAY as u64) < self.end_time {
            *self = Self::new(time);
        }
        if time <= self.end_time {
            return;
        }
        let last_hour = time / HOUR_SECONDS;
        let new_hour_count = (last_hour - self.end_time / HOUR_SECONDS).min(HISTORY_HOURS as u64);
        self.up_seconds.extend(std::iter::repeat_n(0, new_hour_count as usize));
        self.up_seconds.drain(..self.up_seconds.len().saturating_sub(HISTORY_HOURS));
        let first_hour = (last_hour + 1).saturating_sub(self.up_seconds.len() as u64);
        self.start_time = self.start_time.max(first_hour * HOUR_SECONDS);
        let up_since = time.saturating_sub(running_seconds).max(self.end_time);
        let hours = (up_since / HOUR_SECONDS..=last_hour).rev();
        for (seconds, hour) in self.up_seconds.iter_mut().rev().zip(hours) {
            *seconds = seconds.saturating_add(count_overlap(hour, up_since, time) as u16);
        }
        self.end_time = time;
    }

    /// Rates the peer. `is_always_on` is its setting.
    pub fn rate_uptime(&self, is_always_on: bool) -> UptimeRating {
        let whole_hour_count =
            (self.end_time / HOUR_SECONDS).saturating_sub(self.start_time.div_ceil(HOUR_SECONDS));
        let night_count = (whole_hour_count as usize / HOURS_PER_DAY).min(MAX_NIGHT_COUNT);
        if night_count < MIN_NIGHT_COUNT {
            return UptimeRating::from_setting(is_always_on);
        }
        // Bit `i` of an element is set if the peer was off during that hour `i` days ago.
        let mut off_days = [0u128; HOURS_PER_DAY];
        let past_hours = self.up_seconds.iter().rev().skip(1).take(night_count * HOURS_PER_DAY);
        for (age, &seconds) in past_hours.enumerate() {
            let is_off = u64::from(seconds) < HOUR_SECONDS / 2;
            off_days[age % HOURS_PER_DAY] |= u128::from(is_off) << (age / HOURS_PER_DAY);
        }
        // Replaying the recent days gives the hysteresis without further stored state.
        let mut rating =
            UptimeRating { tier: AvailabilityTier::MOSTLY_OFF, ..UptimeRating::default() };
        let mut is_overridden = false;
        for age in (0..=(night_count - MIN_NIGHT_COUNT).min(RATED_NIGHT_COUNT)).rev() {
            let observed_count = (night_count - age).min(RATED_NIGHT_COUNT);
            let count_nights_off = |window: usize| {
                let counts =
                    off_days.iter().map(|days| (days >> age & ((1 << window) - 1)).count_ones());
                counts.max().unwrap_or(0) as usize
            };
            let off_count = count_nights_off(observed_count);
            let scaled_count = off_count * RATED_NIGHT_COUNT / observed_count;
            let best_tier = select_tier(scaled_count.saturating_sub(HYSTERESIS_NIGHT_COUNT));
            let mut worst_tier = select_tier(scaled_count);
            is_overridden = off_count > MAX_ALWAYS_ON_OFF_COUNT
                || is_overridden && worst_tier > AvailabilityTier::RARELY_OFF;
            if count_nights_off(PROMOTION_NIGHT_COUNT) > MAX_PROMOTION_OFF_COUNT {
                worst_tier = worst_tier.max(AvailabilityTier::SOMETIMES_OFF);
            }
            rating = UptimeRating {
                tier: rating.tier.clamp(best_tier, worst_tier),
                off_night_count: off_count as u8,
                observed_night_count: observed_count as u8,
                is_always_on,
            };
        }
        if is_always_on && !is_overridden && rating.tier <= AvailabilityTier::SOMETIMES_OFF {
            rating.tier = AvailabilityTier::ALWAYS_ON;
        }
        rating
    }
}

/// Returns the seconds of the hour with index `hour` that lie between `start` and `end`.
fn count_overlap(hour: u64, start: u64, end: u64) -> u64 {
    end.min((hour + 1) * HOUR_SECONDS).saturating_sub(start.max(hour * HOUR_SECONDS))
}

fn select_tier(off_night_count: usize) -> AvailabilityTier {
    let entry = TIER_LIMITS.iter().find(|(limit, _)| off_night_count <= *limit);
    entry.map_or(AvailabilityTier::MOSTLY_OFF, |(_, tier)| *tier)
}

/// What a peer's own history and setting say about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UptimeRating {
    /// Its tier where peers have habits.
    pub tier: AvailabilityTier,
    /// The nights among `observed_night_count` on which it was off.
    pub off_night_count: u8,
    /// The number of rated nights; 0 if the history is too short.
    pub observed_night_count: u8,
    /// Its setting, which the history may have overridden.
    is_always_on: bool,
}

impl Default for UptimeRating {
    fn default() -> Self {
        Self::from_setting(false)
    }
}

impl UptimeRating {
    /// Returns the rating of a peer without a history. `is_always_on` is its setting.
    pub fn from_setting(is_always_on: bool) -> Self {
        let tier = match is_always_on {
            true => AvailabilityTier::ALWAYS_ON,
            false => AvailabilityTier::SOMETIMES_OFF,
        };
        Self { tier, off_night_count: 0, observed_night_count: 0, is_always_on }
    }

    /// Returns a warning if the history contradicts the setting.
    pub fn describe_override(self) -> Option<String> {
        let Self { tier, off_night_count, observed_night_count, is_always_on } = self;
        (is_always_on && tier != AvailabilityTier::ALWAYS_ON).then(|| {
            format!(
                "the setting always-on is ignored, because the peer was off on {off_night_count} of \
                 the last {observed_night_count} nights; keep the host on or remove the setting"
            )
        })
    }

    /// Writes the rating into `local`. Unless `has_habits`, only the setting affects the tier.
    pub fn update_peer(self, local: &mut PeerInfo, has_habits: bool) {
        let is_always_on = self.tier == AvailabilityTier::ALWAYS_ON;
        let tier = if has_habits { self.tier } else { Self::from_setting(is_always_on).tier };
        let has_history = self.observed_night_count > 0;
        local.availability_tier = Some(tier);
        local.off_night_count = has_history.then_some(self.off_night_count);
        local.observed_night_count = self.observed_night_count;
        // Release 0.2.0 prefers peers from 55 percent, and itself announces 50 on its first day.
        let unrated_percent = if has_history { 75 } else { 50 };
        local.min_hourly_uptime_percent = [100, 100, unrated_percent, 25, 0][tier.get_index()];
    }
}

/// Returns whether the histories of `peers` predict their next nights. If all are off equally often,
/// tiers would follow luck: copies would gather on a few peers, and move again every week.
pub fn detect_habits<'a>(peers: impl Iterator<Item = &'a PeerInfo> + Clone) -> bool {
    let get_counts = |peer: &PeerInfo| {
        let observed_count =
            (peer.observed_night_count > 0).then_some(peer.observed_night_count)?;
        Some((f64::from(peer.off_night_count?.min(observed_count)), f64::from(observed_count)))
    };
    let counts = peers.filter_map(get_counts);
    let (peer_count, off_total, observed_total) =
        counts.clone().fold((0.0, 0.0, 0.0), |sum, it| (sum.0 + 1.0, sum.1 + it.0, sum.2 + it.1));
    if peer_count < 2.0 {
        return false;
    }
    let off_share = off_total / observed_total;
    // Peers that hardly ever power off have a habit too.
    if off_share * RATED_NIGHT_COUNT as f64 <= TIER_LIMITS[0].0 as f64 {
        return true;
    }
    let deviations = counts.map(|(off, observed)| (off - off_share * observed).powi(2) / observed);
    let variance = deviations.sum::<f64>() / (peer_count - 1.0);
    variance > MIN_HABIT_VARIANCE_RATIO * off_share * (1.0 - off_share)
}

#[cfg(test)]
mod tests {
    use heronfs_proto::{Contact, Incarnation, PeerId};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Noon on a Monday.
    const START_TIME: u64 = 1_799_064_000;
    const DAY_SECONDS: u64 = 24 * HOUR_SECONDS;

    /// Returns `night_count` days of a peer that is off from 20:00 to 08:00 if `is_off` holds.
    fn record_nights(night_count: u64, mut is_off: impl FnMut(u64) -> bool) -> UptimeHistory {
        let mut history = UptimeHistory::new(START_TIME);
        for night in 0..night_count {
            let noon_time = START_TIME + night * DAY_SECONDS;
            history.record_uptime(noon_time + 8 * HOUR_SECONDS, DAY_SECONDS);
            let running_seconds = if is_off(night) { 4 * HOUR_SECONDS } else { DAY_SECONDS };
            history.record_uptime(noon_time + DAY_SECONDS, running_seconds);
        }
        history
    }

    fn get_tier_name(
        night_count: u64,
        is_always_on: bool,
        is_off: fn(u64) -> bool,
    ) -> &'static str {
        record_nights(night_count, is_off).rate_uptime(is_always_on).tier.get_name()
    }

    fn describe_peer(history: &UptimeHistory, has_habits: bool) -> PeerInfo {
        let contact = Contact { peer_id: PeerId(0), address: ([127, 0, 0, 1], 1).into() };
        let mut peer = PeerInfo::new(contact, Incarnation(0));
        history.rate_uptime(false).update_peer(&mut peer, has_habits);
        peer
    }

    #[test]
    fn habit_gives_its_tier_after_one_week_and_keeps_it() {
        assert_eq!(get_tier_name(6, false, |_| false), "sometimes-off");
        assert_eq!(get_tier_name(6, false, |_| true), "sometimes-off");
        for night_count in 7..100 {
            assert_eq!(get_tier_name(night_count, false, |_| false), "rarely-off");
            assert_eq!(get_tier_name(night_count, false, |it| it % 7 == 0), "sometimes-off");
            assert_eq!(get_tier_name(night_count, false, |it| it % 7 >= 4), "often-off");
            assert_eq!(get_tier_name(night_count, false, |_| true), "mostly-off");
        }
    }

    #[test]
    fn daily_restart_and_the_hour_of_the_installation_are_no_nights_off() {
        let start_time = START_TIME + HOUR_SECONDS - 60;
        let mut history = UptimeHistory::new(start_time);
        for day in 1..=30 {
            history.record_uptime(start_time + day * DAY_SECONDS, DAY_SECONDS - 600);
            assert_eq!(history.rate_uptime(false).off_night_count, 0);
        }
    }

    #[test]
    fn one_weekend_off_keeps_a_tier_that_it_would_not_earn() {
        assert_eq!(get_tier_name(60, false, |it| (50..53).contains(&it)), "rarely-off");
        assert_eq!(get_tier_name(60, false, |it| (50..55).contains(&it)), "sometimes-off");
    }

    #[test]
    fn best_tier_is_gained_only_after_two_good_months() {
        assert_eq!(get_tier_name(87, false, |it| it < 35), "sometimes-off");
        for night_count in 88..150 {
            assert_eq!(get_tier_name(night_count, false, |it| it < 35), "rarely-off");
        }
    }

    #[test]
    fn setting_applies_at_once_and_until_the_history_contradicts_it() {
        assert_eq!(get_tier_name(0, true, |_| false), "always-on");
        assert_eq!(get_tier_name(7, true, |it| it % 7 >= 4), "often-off");
        assert_eq!(get_tier_name(64, true, |it| it >= 60), "always-on");
        assert_eq!(get_tier_name(65, true, |it| it >= 60), "sometimes-off");
        assert_eq!(get_tier_name(70, true, |it| it >= 60), "often-off");
        assert_eq!(get_tier_name(96, true, |it| (60..70).contains(&it)), "sometimes-off");
        assert_eq!(get_tier_name(97, true, |it| (60..70).contains(&it)), "always-on");
        let history = record_nights(70, |it| it >= 60);
        assert!(
            history.rate_uptime(true).describe_override().unwrap().contains("10 of the last 28")
        );
        assert_eq!(history.rate_uptime(false).describe_override(), None);
        assert_eq!(UptimeRating::from_setting(true).describe_override(), None);
    }

    #[test]
    fn equal_peers_with_random_nights_have_no_habits() {
        let mut random = StdRng::seed_from_u64(1);
        for night_count in [7, 14, 28].repeat(50) {
            let draw_peer = |_| {
                let mut is_off = false;
                let history = record_nights(night_count, |night| {
                    is_off = if night % 7 > 4 { is_off } else { random.random_bool(0.2) };
                    is_off
                });
                describe_peer(&history, false)
            };
            let peers = Vec::from_iter((0..41).map(draw_peer));
            assert!(!detect_habits(peers.iter()));
            let is_unrated =
                |peer: &PeerInfo| peer.get_availability_tier() == AvailabilityTier::SOMETIMES_OFF;
            assert!(peers.iter().all(is_unrated));
        }
    }

    #[test]
    fn servers_have_habits_alone_and_beside_peers_that_are_off_on_weekends() {
        let server = describe_peer(&record_nights(28, |_| false), true);
        let desktop = describe_peer(&record_nights(28, |it| it % 7 >= 4), true);
        assert!(detect_habits([&server; 5].into_iter()));
        assert!(detect_habits([&server, &desktop].repeat(10).into_iter()));
        assert!(!detect_habits([&desktop; 5].into_iter()));
        assert!(!detect_habits([&server].into_iter()));
    }

    #[test]
    fn peers_of_release_0_2_0_prefer_only_a_history_with_few_nights_off() {
        let get_percent = |night_count, is_off: fn(u64) -> bool| {
            describe_peer(&record_nights(night_count, is_off), true).min_hourly_uptime_percent
        };
        assert_eq!(get_percent(0, |_| false), 50);
        assert_eq!(get_percent(28, |_| false), 100);
        assert_eq!(get_percent(28, |it| it % 7 == 0), 75);
        assert_eq!(get_percent(28, |_| true), 0);
    }

    #[test]
    fn clock_steps_keep_the_history_bounded() {
        let mut history = UptimeHistory::new(START_TIME);
        history.record_uptime(START_TIME + 10_000 * DAY_SECONDS, 60);
        assert_eq!(
            (history.up_seconds.len(), history.rate_uptime(false).tier),
            (HISTORY_HOURS, AvailabilityTier::MOSTLY_OFF)
        );
        history.record_uptime(5, 60);
        assert_eq!(history, UptimeHistory::new(5));
    }
}
