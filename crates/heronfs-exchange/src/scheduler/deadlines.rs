//! Divides a reader's requests among the sources of its loaded chunks, by the deadlines of those chunks.
//!
//! A loaded chunk usually has one source. If that one gets too few requests, the read-ahead ends at
//! its chunk and the link idles, or the consumer gets the whole read-ahead after the last block.

use super::stream::Stream;

/// A block is due when this fraction of the read-ahead has arrived after its position.
const READ_AHEAD_FRACTION: f64 = 0.75;
/// Near the end of a stream, it is due after this fraction of the later blocks.
const REMAINDER_FRACTION: f64 = 0.6;
/// A source that needs this share of the link, or more, competes at its plain cost.
const URGENT_SHARE: f64 = 0.5;

/// Returns the cost factor, at least 1, of a source that has the unrequested blocks in `words` of the
/// extent at `fetch_index`. `pending_count` blocks are requested already.
pub(super) fn get_deadline_factor(
    stream: &Stream,
    fetch_index: usize,
    words: impl Iterator<Item = (u32, u64)>,
    pending_count: usize,
) -> f64 {
    // Time is counted in arrived blocks, so it needs no estimate of a rate.
    let now = (stream.count_arrived_blocks() + pending_count as u64) as f64;
    let max_delay = stream.get_allowed_read_ahead() as f64 * READ_AHEAD_FRACTION;
    let (mut block_count, mut required_share) = (0, 0.0f64);
    for (word_index, word) in words.filter(|&(_, word)| word != 0) {
        block_count += word.count_ones();
        let position =
            stream.get_block_position(fetch_index, word_index * u64::BITS + word.ilog2());
        let later_count = stream.block_count.saturating_sub(position) as f64;
        let deadline = position as f64 + max_delay.min(later_count * REMAINDER_FRACTION);
        required_share = required_share.max(f64::from(block_count) / (deadline - now).max(1.0));
    }
    (URGENT_SHARE / required_share).max(1.0).powi(2)
}
