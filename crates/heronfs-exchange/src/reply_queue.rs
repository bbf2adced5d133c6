//! Passes the replies of all connections to the scheduler, without a wait for its lock.
//!
//! At several GB/s, connections that each take that lock for each block spend more time in parking
//! and waking than in the scheduler. One of them therefore applies the replies of the others too.

use parking_lot::Mutex;

/// Is `Some` while a caller of [`Self::submit`] applies items.
pub(crate) struct ReplyQueue<T>(Mutex<Option<Vec<T>>>);

impl<T> ReplyQueue<T> {
    pub fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// Empties `items`. They are passed in order to `apply`, or to that of a concurrent call.
    pub fn submit(&self, items: &mut Vec<T>, mut apply: impl FnMut(std::vec::Drain<'_, T>)) {
        match &mut *self.0.lock() {
            Some(queued) => return queued.append(items),
            state => *state = Some(Vec::new()),
        }
        loop {
            apply(items.drain(..));
            match &mut *self.0.lock() {
                Some(queued) if !queued.is_empty() => items.append(queued),
                state => return *state = None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_items_are_applied_once_and_in_the_order_of_each_thread() {
        let (queue, applied) = (ReplyQueue::new(), Mutex::new([const { Vec::new() }; 4]));
        let submit_items = |thread_index: usize| {
            for number in 0..10_000 {
                queue.submit(&mut vec![(thread_index, number)], |items| {
                    let mut applied = applied.try_lock().expect("only one thread applies items");
                    items.for_each(|(thread_index, number)| applied[thread_index].push(number));
                });
            }
        };
        std::thread::scope(|scope| {
            for thread_index in 0..4 {
                scope.spawn(move || submit_items(thread_index));
            }
        });
        assert!(applied.into_inner().into_iter().all(|numbers| numbers.into_iter().eq(0..10_000)));
    }
}
