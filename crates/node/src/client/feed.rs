//! One client's queue, whose reader is woken once for all that a turn has put in it.
//!
//! An item can be read as soon as it is queued. But a reader that was woken for the first of a turn's events would be
//! asleep again before the second, and would make a system call for each.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

use crate::client::subscribers::TimedEvent;
use crate::error::Error;

/// How many events a client may fall behind before it is cut off. That is some minutes' worth.
pub(super) const MAX_BACKLOG: usize = 4096;

/// What a queue holds. One root can pass more empty slots than a client may be behind, so a *run* of items that differ
/// only by even steps takes one place.
pub(crate) trait Item: Clone {
    /// How far `later` is ahead, if the two may be in one run.
    fn distance_to(&self, _later: &Self) -> Option<u64> {
        None
    }

    fn advance(&mut self, _distance: u64) {}
}

struct Run<T> {
    first: T,
    /// How many items follow that, and the distance from each to the next.
    more: u64,
    step: u64,
}

impl<T: Item> Run<T> {
    /// Returns whether `item` has joined it.
    fn take(&mut self, item: &T) -> bool {
        let Some(distance) = self.first.distance_to(item) else { return false };
        let step = if self.more == 0 { distance } else { self.step };
        let is_next = step.checked_mul(self.more + 1) == Some(distance);
        if is_next {
            (self.more, self.step) = (self.more + 1, step);
        }
        is_next
    }
}

struct State<T> {
    items: VecDeque<Run<T>>,
    /// Why no more will come.
    end: Option<Error>,
    reader: Option<Waker>,
}

impl<T: Item> State<T> {
    fn pop(&mut self) -> Option<T> {
        let run = self.items.front_mut()?;
        if run.more == 0 {
            return self.items.pop_front().map(|run| run.first);
        }
        let item = run.first.clone();
        run.first.advance(run.step);
        run.more -= 1;
        Some(item)
    }
}

struct Shared<T>(Mutex<State<T>>);

impl<T> Shared<T> {
    fn state(&self) -> MutexGuard<'_, State<T>> {
        self.0.lock().expect("no holder panics")
    }
}

pub(super) fn new<T>() -> (Feeder<T>, Feed<T>) {
    let shared =
        Arc::new(Shared(Mutex::new(State { items: VecDeque::new(), end: None, reader: None })));
    (Feeder { shared: shared.clone(), has_news: false }, Feed(shared))
}

/// A client's end of its queue.
pub(crate) struct Feed<T = TimedEvent>(Arc<Shared<T>>);

impl<T: Item> Feed<T> {
    /// The next item, or why there are no more. If the call is cancelled, nothing is lost.
    pub(crate) async fn next(&mut self) -> Result<T, Error> {
        poll_fn(|context| {
            let mut state = self.0.state();
            let next = state.pop().map(Ok).or_else(|| state.end.clone().map(Err));
            state.reader = next.is_none().then(|| context.waker().clone());
            next.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Whether nothing is queued.
    pub(crate) fn is_empty(&self) -> bool {
        self.0.state().items.is_empty()
    }
}

/// The node's end. Dropping it ends the feed, after all that is queued.
pub(super) struct Feeder<T> {
    shared: Arc<Shared<T>>,
    has_news: bool,
}

impl<T> Feeder<T> {
    pub(super) fn is_closed(&self) -> bool {
        Arc::strong_count(&self.shared) == 1
    }

    /// Queues `item` and returns true, or cuts off a reader that is too far behind.
    pub(super) fn push(&mut self, item: T) -> bool
    where
        T: Item,
    {
        let mut state = self.shared.state();
        self.has_news = true;
        if state.items.back_mut().is_some_and(|run| run.take(&item)) {
            return true;
        } else if state.items.len() < MAX_BACKLOG {
            state.items.push_back(Run { first: item, more: 0, step: 0 });
        } else {
            state.end = Some(Error::Lagged);
        }
        state.end.is_none()
    }

    /// Wakes the reader, if there is news for it.
    pub(super) fn wake(&mut self) {
        if std::mem::take(&mut self.has_news) {
            // The lock is given up first, since the reader may run at once.
            let reader = self.shared.state().reader.take();
            reader.into_iter().for_each(Waker::wake);
        }
    }
}

impl<T> Drop for Feeder<T> {
    fn drop(&mut self) {
        self.shared.state().end.get_or_insert(Error::Stopped);
        self.has_news = true;
        self.wake();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::task::{Context, Wake};

    use super::*;

    impl Item for i32 {}

    #[derive(Default)]
    struct Wakes(AtomicUsize);

    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn a_reader_is_woken_once_for_a_turns_items_and_once_for_the_end() {
        let ((mut feeder, mut feed), wakes) = (new(), Arc::<Wakes>::default());
        let waker = Waker::from(wakes.clone());
        let mut poll = || pin!(feed.next()).poll(&mut Context::from_waker(&waker));
        assert_eq!(poll(), Poll::Pending);
        feeder.wake();
        assert!(feeder.push(1) && feeder.push(2));
        assert_eq!(wakes.0.load(Relaxed), 0);
        feeder.wake();
        assert_eq!(
            [poll(), poll(), poll()],
            [Poll::Ready(Ok(1)), Poll::Ready(Ok(2)), Poll::Pending]
        );
        drop(feeder);
        assert_eq!((wakes.0.load(Relaxed), poll()), (2, Poll::Ready(Err(Error::Stopped))));
    }
}
