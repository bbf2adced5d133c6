//! Bounds on the bytes that a writer has in flight, which follow the rate of its link.

use std::sync::Arc;
use std::time::Duration;

use heronfs_proto::BootTime;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::UPLOAD_WINDOW_BYTES;
use crate::uploader::TRANSMIT_WINDOW_BYTES;

/// The largest window of unstored chunks. It fills 10 Gbit/s if a chunk takes up to 0.28 s.
const MAX_UPLOAD_WINDOW_BYTES: usize = 320 << 20;
/// Each chain after the first permits this much more of that window.
const CHAIN_WINDOW_BYTES: usize = 16 << 20;
/// Both windows exceed their minimum by what the link sends in this time. While the link has room, a
/// chunk takes less, so the windows and the rate grow in turn.
const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// A chunk may take longer than that on the link of a holder. So each further chain may also have one
/// untransmitted chunk, as far as the link sends those in this time, and two unstored ones.
const MAX_WINDOW_DURATION: Duration = Duration::from_secs(2);
/// A lower rate replaces a higher one of this age.
const RATE_LIFETIME: Duration = Duration::from_secs(2);

/// A semaphore of bytes whose size can change.
#[derive(Debug)]
pub struct Window {
    semaphore: Semaphore,
    state: Mutex<WindowState>,
}

#[derive(Debug)]
struct WindowState {
    size_bytes: usize,
    /// The bytes in use beyond `size_bytes`, which are not returned to the semaphore.
    excess_bytes: usize,
}

/// Bytes of a [`Window`]. Dropping it returns them.
#[derive(Debug)]
pub struct WindowPermit {
    window: Arc<Window>,
    byte_count: usize,
}

impl Window {
    /// Creates a window of `size_bytes`.
    pub fn new(size_bytes: usize) -> Arc<Self> {
        let state = Mutex::new(WindowState { size_bytes, excess_bytes: 0 });
        Arc::new(Self { semaphore: Semaphore::new(size_bytes), state })
    }

    /// Waits for `byte_count` bytes, behind all earlier callers.
    pub async fn acquire_bytes(self: &Arc<Self>, byte_count: usize) -> WindowPermit {
        let permit = self.semaphore.acquire_many(byte_count as u32).await;
        permit.expect("the semaphore is never closed").forget();
        WindowPermit { window: self.clone(), byte_count }
    }

    /// Returns the bytes that a caller would get without waiting.
    pub fn get_available_bytes(&self) -> usize {
        self.semaphore.available_permits()
    }

    /// Returns the bytes of all permits, and those set aside for the first waiting caller.
    pub fn get_used_bytes(&self) -> usize {
        let state = self.state.lock();
        (state.size_bytes + state.excess_bytes).saturating_sub(self.get_available_bytes())
    }

    /// Changes the size. A reduction below the bytes in use takes effect as those are returned.
    pub fn set_size(&self, size_bytes: usize) {
        let mut state = self.state.lock();
        let old_bytes = std::mem::replace(&mut state.size_bytes, size_bytes);
        match old_bytes.checked_sub(size_bytes) {
            Some(removed) => state.excess_bytes += removed - self.semaphore.forget_permits(removed),
            None => self.release_bytes(&mut state, size_bytes - old_bytes),
        }
    }

    fn release_bytes(&self, state: &mut WindowState, byte_count: usize) {
        let removed_bytes = byte_count.min(state.excess_bytes);
        state.excess_bytes -= removed_bytes;
        self.semaphore.add_permits(byte_count - removed_bytes);
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        self.window.release_bytes(&mut self.window.state.lock(), self.byte_count);
    }
}

/// Measures the rate at which chunks leave the writer's link. It is sans-IO.
#[derive(Debug, Default)]
pub(crate) struct LinkMeter {
    transmitted_bytes: u64,
    /// The highest recent rate in bytes per second, and the time of its sample.
    peak: Option<(f64, BootTime)>,
}

/// The state of a [`LinkMeter`] at the start of a chunk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RateSample {
    pub start: BootTime,
    transmitted_bytes: u64,
}

impl LinkMeter {
    pub(crate) fn begin_sample(&self, now: BootTime) -> RateSample {
        RateSample { start: now, transmitted_bytes: self.transmitted_bytes }
    }

    /// Records that the chunk of `sample`, which has `length` bytes, has reached its first holder.
    pub(crate) fn end_sample(&mut self, now: BootTime, sample: RateSample, length: u32) {
        self.transmitted_bytes += u64::from(length);
        let duration = (now - sample.start).max(Duration::from_micros(1));
        let rate =
            (self.transmitted_bytes - sample.transmitted_bytes) as f64 / duration.as_secs_f64();
        if self.peak.is_none_or(|(peak, time)| rate >= peak || now - time >= RATE_LIFETIME) {
            self.peak = Some((rate, now));
        }
    }

    /// Returns the bytes per second, once a chunk has been transmitted.
    pub(crate) fn get_rate(&self) -> Option<f64> {
        self.peak.map(|(rate, _)| rate)
    }

    /// Returns the time that the link needs for `queued_bytes`, or 0 if they fit the smallest window.
    pub(crate) fn estimate_delay(&self, queued_bytes: usize) -> Duration {
        let rate = self.get_rate().filter(|_| queued_bytes > TRANSMIT_WINDOW_BYTES);
        rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(queued_bytes as f64 / rate))
    }

    /// Returns the sizes of the windows of untransmitted and of unstored chunks, for `chain_count`
    /// chains with chunks of `chunk_bytes`.
    pub(crate) fn compute_windows(&self, chain_count: usize, chunk_bytes: usize) -> (usize, usize) {
        let compute_bytes = |duration: Duration, chain_bytes: usize| {
            let link_bytes = self.get_rate().unwrap_or_default() * duration.as_secs_f64();
            (link_bytes as usize).min(chain_bytes * chain_count.saturating_sub(1))
        };
        let rate_bytes = compute_bytes(WINDOW_DURATION, CHAIN_WINDOW_BYTES);
        let round_bytes = compute_bytes(MAX_WINDOW_DURATION, chunk_bytes);
        let [transmit_bytes, upload_bytes] = [round_bytes, 2 * round_bytes]
            .map(|it| it.max(rate_bytes).min(MAX_UPLOAD_WINDOW_BYTES - UPLOAD_WINDOW_BYTES));
        (TRANSMIT_WINDOW_BYTES + transmit_bytes, UPLOAD_WINDOW_BYTES + upload_bytes)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn reduced_window_admits_nothing_until_the_excess_is_returned() {
        let window = Window::new(10);
        let [first, second] =
            [4, 4].map(|count| window.acquire_bytes(count).now_or_never().unwrap());
        window.set_size(3);
        drop(first);
        assert_eq!((window.get_available_bytes(), window.get_used_bytes()), (0, 4));
        window.set_size(6);
        assert_eq!(window.get_available_bytes(), 2);
        drop(second);
        assert_eq!((window.get_available_bytes(), window.get_used_bytes()), (6, 0));
    }

    /// Returns the windows, in MiB, after 10 rounds on 16 chains with holders of `holder_mib_s`.
    fn simulate_windows(link_mib_s: f64, holder_mib_s: f64) -> (usize, usize) {
        let (mut meter, mut now) = (LinkMeter::default(), BootTime::ZERO);
        for _ in 0..10 {
            let (sample, chunk_count) =
                (meter.begin_sample(now), meter.compute_windows(16, 4 << 20).0 >> 22);
            let rate = link_mib_s.min(holder_mib_s * chunk_count.min(16) as f64);
            now += Duration::from_secs_f64(4.0 * chunk_count as f64 / rate);
            (0..chunk_count).for_each(|_| meter.end_sample(now, sample, 4 << 20));
        }
        let (transmit_bytes, upload_bytes) = meter.compute_windows(16, 4 << 20);
        ((transmit_bytes + 1024) >> 20, (upload_bytes + 1024) >> 20)
    }

    #[test]
    fn windows_follow_the_link_of_the_writer() {
        assert_eq!(simulate_windows(1.0, 100.0), (14, 68));
        assert_eq!(simulate_windows(24.0, 24.0), (60, 160));
        assert_eq!(simulate_windows(120.0, 12.0), (72, 184));
        assert_eq!(simulate_windows(3000.0, 120.0), (252, 304));
    }

    #[test]
    fn each_chain_has_a_chunk_in_transmission_if_a_holder_takes_two_seconds_for_it() {
        assert!(simulate_windows(60.0, 2.0).0 >= 16 * 4);
    }

    #[test]
    fn single_chain_keeps_the_smallest_windows() {
        let meter = LinkMeter { peak: Some((1e10, BootTime::ZERO)), ..LinkMeter::default() };
        assert_eq!(meter.compute_windows(1, 4 << 20), (TRANSMIT_WINDOW_BYTES, UPLOAD_WINDOW_BYTES));
        assert_eq!(meter.compute_windows(100, 4 << 20).1, MAX_UPLOAD_WINDOW_BYTES);
    }
}
