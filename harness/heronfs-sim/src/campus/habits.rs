//! The classes of peers by their power habits, and the uptime history that each class produces.
//!
//! The shares and the probabilities are assumptions, not measurements.

use heronfs_peer::uptime::UptimeHistory;
use rand::{Rng, RngExt};

const HOUR_SECONDS: u64 = 3600;
const DAY_SECONDS: u64 = 24 * HOUR_SECONDS;
/// Noon on a Monday, in seconds since the Unix epoch.
const HISTORY_START_TIME: u64 = 1_799_064_000;
const HISTORY_WEEK_COUNT: usize = 12;
/// The share of the peers that draw a new class in each week.
const WEEKLY_CHANGE_SHARE: f64 = 0.01;
/// A peer that powers off does so at 20:00, and returns at 08:00.
const EVENING_SECONDS: u64 = 8 * HOUR_SECONDS;
const MORNING_SECONDS: u64 = 4 * HOUR_SECONDS;
/// The periods of a week from noon on Monday, each with its number of nights.
const WEEK: [(Period, u64); 5] = [
    (Period::Weeknight, 1),
    (Period::Weeknight, 1),
    (Period::Weeknight, 1),
    (Period::Weeknight, 1),
    (Period::Weekend, 3),
];

/// A time for which a peer is either on or off.
#[derive(Clone, Copy, Debug)]
pub enum Period {
    Weeknight,
    Weekend,
    Holiday,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerClass {
    /// A seed, which is off only in a power cut.
    Seed,
    AlwaysOn,
    UsuallyOn,
    OffOnWeekends,
    OffNightly,
    /// The only class of a campus without habits.
    Random,
}

impl PeerClass {
    /// The classes other than `AlwaysOn` divide the remaining share 20:25:20.
    pub fn draw(always_on_share: f64, random: &mut impl Rng) -> Self {
        if random.random_bool(always_on_share) {
            return Self::AlwaysOn;
        }
        match random.random_range(0..65) {
            0..20 => Self::UsuallyOn,
            20..45 => Self::OffOnWeekends,
            _ => Self::OffNightly,
        }
    }

    pub fn get_off_probability(self, period: Period) -> f64 {
        let probabilities = match self {
            Self::Seed => [0.0; 3],
            Self::AlwaysOn => [0.005, 0.01, 0.05],
            Self::UsuallyOn => [0.08, 0.10, 0.70],
            Self::OffOnWeekends => [0.08, 0.85, 0.95],
            Self::OffNightly => [0.80, 0.95, 1.0],
            Self::Random => [0.2; 3],
        };
        probabilities[period as usize]
    }

    /// Returns the probability that a peer starts by itself after a power cut.
    pub fn get_automatic_start_probability(self) -> f64 {
        match self {
            Self::Seed => 1.0,
            Self::AlwaysOn => 0.9,
            _ => 0.1,
        }
    }
}

/// A peer's present class, and what the product has recorded of its past weeks.
pub struct Habit {
    pub class: PeerClass,
    pub history: UptimeHistory,
}

impl Habit {
    /// Returns the history of a peer that has just been installed.
    pub fn create_empty_history() -> UptimeHistory {
        UptimeHistory::new(HISTORY_START_TIME)
    }

    /// Draws [`HISTORY_WEEK_COUNT`] weeks of a peer that starts in `class`.
    pub fn draw(mut class: PeerClass, always_on_share: f64, random: &mut impl Rng) -> Self {
        let (mut history, mut noon_time) = (Self::create_empty_history(), HISTORY_START_TIME);
        let is_constant = matches!(class, PeerClass::Seed | PeerClass::Random);
        for _ in 0..HISTORY_WEEK_COUNT {
            if !is_constant && random.random_bool(WEEKLY_CHANGE_SHARE) {
                class = PeerClass::draw(always_on_share, random);
            }
            for (period, night_count) in WEEK {
                let is_off = random.random_bool(class.get_off_probability(period));
                let duration = night_count * DAY_SECONDS;
                history.record_uptime(noon_time + EVENING_SECONDS, EVENING_SECONDS);
                noon_time += duration;
                history.record_uptime(noon_time, if is_off { MORNING_SECONDS } else { duration });
            }
        }
        Self { class, history }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const PEER_COUNT: usize = 2000;

    fn draw_habits() -> Vec<Habit> {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let draw_habit = |_| Habit::draw(PeerClass::draw(0.35, &mut random), 0.35, &mut random);
        (0..PEER_COUNT).map(draw_habit).collect()
    }

    #[test]
    fn classes_give_the_absent_share_of_each_period() {
        let habits = draw_habits();
        for (period, expected_share) in
            [(Period::Weeknight, 0.2), (Period::Weekend, 0.43), (Period::Holiday, 0.6)]
        {
            let total: f64 = habits.iter().map(|it| it.class.get_off_probability(period)).sum();
            let share = total / PEER_COUNT as f64;
            assert!((share - expected_share).abs() < 0.03, "{period:?}: {share}");
        }
    }

    #[test]
    fn product_measures_the_nights_of_each_class() {
        let habits = draw_habits();
        for (class, expected_percent) in [
            (PeerClass::AlwaysOn, 100),
            (PeerClass::UsuallyOn, 100),
            (PeerClass::OffOnWeekends, 57),
            (PeerClass::OffNightly, 14),
        ] {
            let members = habits.iter().filter(|habit| habit.class == class);
            let mut uptime_percents: Vec<_> =
                members.map(|it| it.history.get_min_hourly_uptime_percent()).collect();
            uptime_percents.sort_unstable();
            assert_eq!(uptime_percents[uptime_percents.len() / 2], expected_percent, "{class:?}");
        }
    }
}
