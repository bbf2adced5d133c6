//! The classes of peers by their power habits, and the uptime history that each class produces.
//!
//! The shares and the probabilities are assumptions, not measurements.

use heronfs_peer::uptime::{UptimeHistory, UptimeRating, detect_habits};
use heronfs_ring::{NEAR_NEIGHBORS_PER_SIDE, PeerInfo};
use rand::{Rng, RngExt};

use super::options::{HabitOptions, Hints};

const HOUR_SECONDS: u64 = 3600;
const DAY_SECONDS: u64 = 24 * HOUR_SECONDS;
/// Noon on a Monday, in seconds since the Unix epoch.
const HISTORY_START_TIME: u64 = 1_799_064_000;
const HISTORY_WEEK_COUNT: usize = 12;
pub const RATED_NIGHT_COUNT: u32 = 28;
/// The share of the peers that draw a new class in each week.
const WEEKLY_CHANGE_SHARE: f64 = 0.01;
/// A peer that powers off does so at 20:00, and returns at 08:00.
const EVENING_SECONDS: u64 = 8 * HOUR_SECONDS;
const MORNING_SECONDS: u64 = 4 * HOUR_SECONDS;
/// The periods of a week from noon on Monday, each with its number of nights.
pub const WEEK: [(Period, u64); 5] = [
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

/// A peer's present class and setting, and what the product has recorded of its past weeks.
pub struct Habit {
    pub class: PeerClass,
    /// It was in a class that is always on when it was installed.
    pub was_always_on: bool,
    history: UptimeHistory,
    noon_time: u64,
}

impl Habit {
    /// Returns a peer of `class` that has just been installed.
    pub fn new(class: PeerClass) -> Self {
        Self {
            class,
            was_always_on: matches!(class, PeerClass::Seed | PeerClass::AlwaysOn),
            history: UptimeHistory::new(HISTORY_START_TIME),
            noon_time: HISTORY_START_TIME,
        }
    }

    /// Draws [`HISTORY_WEEK_COUNT`] weeks of a peer that starts in `class`.
    pub fn draw(class: PeerClass, always_on_share: f64, random: &mut impl Rng) -> Self {
        let mut habit = Self::new(class);
        for _ in 0..HISTORY_WEEK_COUNT {
            habit.draw_weekly_change(always_on_share, random);
            for (period, night_count) in WEEK {
                let is_off = random.random_bool(habit.class.get_off_probability(period));
                habit.record_nights(night_count, is_off);
            }
        }
        habit
    }

    pub fn draw_weekly_change(&mut self, always_on_share: f64, random: &mut impl Rng) {
        let is_constant = matches!(self.class, PeerClass::Seed | PeerClass::Random);
        if !is_constant && random.random_bool(WEEKLY_CHANGE_SHARE) {
            self.class = PeerClass::draw(always_on_share, random);
        }
    }

    pub fn record_nights(&mut self, night_count: u64, is_off: bool) {
        let duration = night_count * DAY_SECONDS;
        self.history.record_uptime(self.noon_time + EVENING_SECONDS, EVENING_SECONDS);
        self.noon_time += duration;
        self.history.record_uptime(self.noon_time, if is_off { MORNING_SECONDS } else { duration });
    }

    pub fn rate_uptime(&self, is_always_on: bool) -> UptimeRating {
        self.history.rate_uptime(is_always_on)
    }
}

/// The habits and the settings of all peers, in the order of their hosts.
pub struct Population<'a> {
    options: &'a HabitOptions,
    pub habits: Vec<Habit>,
    /// Whether each peer has the setting `always-on`.
    hints: Vec<bool>,
}

impl<'a> Population<'a> {
    /// A campus with peers of [`PeerClass::Random`] has no hints.
    pub fn new(options: &'a HabitOptions, habits: Vec<Habit>, random: &mut impl Rng) -> Self {
        let has_hints = options.hints != Hints::Never
            && habits.iter().all(|habit| habit.class != PeerClass::Random);
        let draw_hint = |habit: &Habit| {
            has_hints && (habit.was_always_on || random.random_bool(options.wrong_hint_share))
        };
        Self { options, hints: habits.iter().map(draw_hint).collect(), habits }
    }

    /// Returns the rating of the peer at `index` when the data is written.
    pub fn get_initial_rating(&self, index: usize) -> UptimeRating {
        let is_always_on = self.hints[index] && self.options.hints == Hints::Early;
        match self.options.day_one {
            true => UptimeRating::from_setting(is_always_on),
            false => self.habits[index].rate_uptime(is_always_on),
        }
    }

    pub fn get_rating(&self, index: usize) -> UptimeRating {
        self.habits[index].rate_uptime(self.hints[index])
    }
}

/// Rates a peer without the setting `always-on` after [`RATED_NIGHT_COUNT`] results of `draw_is_off`.
pub fn rate_nights(mut draw_is_off: impl FnMut() -> bool) -> UptimeRating {
    let mut habit = Habit::new(PeerClass::Random);
    (0..RATED_NIGHT_COUNT).for_each(|_| habit.record_nights(1, draw_is_off()));
    habit.rate_uptime(false)
}

/// Gives each of `peers`, which are in ring order, the tier that it announces while all are live.
pub fn assign_tiers(peers: &mut [PeerInfo], ratings: &[UptimeRating]) {
    peers.iter_mut().zip(ratings).for_each(|(peer, rating)| rating.update_peer(peer, false));
    let (peer_count, view_size) = (peers.len(), peers.len().min(2 * NEAR_NEIGHBORS_PER_SIDE + 1));
    for (index, rating) in ratings.iter().enumerate() {
        let indexes =
            (0..view_size).map(|it| (index + it + peer_count - view_size / 2) % peer_count);
        let has_habits = detect_habits(indexes.map(|index| &peers[index]));
        rating.update_peer(&mut peers[index], has_habits);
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
        for (class, expected_name) in [
            (PeerClass::AlwaysOn, "rarely-off"),
            (PeerClass::OffOnWeekends, "often-off"),
            (PeerClass::OffNightly, "mostly-off"),
        ] {
            let members = habits.iter().filter(|habit| habit.class == class);
            let mut tiers: Vec<_> = members.map(|it| it.rate_uptime(false).tier).collect();
            tiers.sort_unstable();
            assert_eq!(tiers[tiers.len() / 2].get_name(), expected_name, "{class:?}");
        }
    }
}
