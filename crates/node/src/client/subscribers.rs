//! Telling clients of events. Each has its own bounded queue, so that none can slow the node.

use std::collections::VecDeque;

use kestrel_protocol::{Event, Time};
use tokio::sync::mpsc;

use crate::error::Error;

/// The events that a client may be behind by before it is cut off: some minutes' worth.
const MAX_BACKLOG: usize = 4096;

/// The most subscriptions, and the most byte streams.
const MAX_QUEUES: usize = 256;

/// The latest events, which a replay gives exactly as they were.
const REMEMBERED_EVENTS: usize = 2048;

/// An event, and when it happened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimedEvent {
    /// When it happened, by the node's clock. `Time(0)` if a replay worked it out from the store.
    pub at: Time,
    /// What happened.
    pub event: Event,
    /// Whether it happened before the subscription began.
    pub replayed: bool,
}

/// A client's end of its queue.
pub(crate) struct Feed {
    queue: mpsc::Receiver<Result<TimedEvent, Error>>,
    end: Error,
}

impl Feed {
    pub(crate) async fn next(&mut self) -> Result<TimedEvent, Error> {
        let next = self.queue.recv().await.unwrap_or_else(|| Err(self.end.clone()));
        next.inspect_err(|error| self.end = error.clone())
    }
}

/// The node's ends of the queues of one kind of client.
#[derive(Default)]
pub(crate) struct Queues {
    queues: Vec<mpsc::Sender<Result<TimedEvent, Error>>>,
    cut_off: u64,
}

impl Queues {
    pub(crate) fn add(&mut self) -> Result<Feed, Error> {
        self.queues.retain(|queue| !queue.is_closed());
        if self.queues.len() == MAX_QUEUES {
            return Err(Error::TooManySubscribers);
        }
        // The last place is kept for saying that the others are full.
        let (sender, queue) = mpsc::channel(MAX_BACKLOG + 1);
        self.queues.push(sender);
        Ok(Feed { queue, end: Error::Stopped })
    }

    fn tell(&mut self, timed: &TimedEvent) {
        self.queues.retain(|queue| {
            let has_room = queue.capacity() > 1;
            self.cut_off += u64::from(!has_room);
            let next = if has_room { Ok(timed.clone()) } else { Err(Error::Lagged) };
            queue.try_send(next).is_ok() && has_room
        });
    }
}

/// Everyone who listens to a node, and what it has lately told them.
#[derive(Default)]
pub(crate) struct Subscribers {
    pub(crate) events: Queues,
    pub(crate) byte_streams: Queues,
    pub(crate) recent: VecDeque<TimedEvent>,
}

impl Subscribers {
    pub(crate) fn tell(&mut self, timed: TimedEvent) {
        if let Event::SetAvailable { .. } = timed.event {
            return self.byte_streams.tell(&timed);
        }
        self.events.tell(&timed);
        if self.recent.len() == REMEMBERED_EVENTS {
            self.recent.pop_front();
        }
        self.recent.push_back(TimedEvent { replayed: true, ..timed });
    }

    /// Whether anyone follows blocks set by set.
    pub(crate) fn wants_bytes(&self) -> bool {
        !self.byte_streams.queues.is_empty()
    }

    /// How many listen, and how many have been cut off.
    pub(crate) fn counts(&self) -> (usize, u64) {
        let all = [&self.events, &self.byte_streams];
        let open = all.iter().flat_map(|kind| &kind.queues).filter(|queue| !queue.is_closed());
        (open.count(), all.iter().map(|kind| kind.cut_off).sum())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::Slot;

    use super::*;
    use crate::block_on;

    fn missing(slot: usize) -> TimedEvent {
        TimedEvent { at: Time(1), event: Event::Missing(Slot(slot as u64)), replayed: false }
    }

    #[test]
    fn a_slow_subscriber_gets_an_unbroken_run_and_then_the_reason_while_others_go_on() {
        let mut subscribers = Subscribers::default();
        let [mut slow, mut quick] = [(); 2].map(|()| subscribers.events.add().unwrap());
        for slot in 0..2 * MAX_BACKLOG {
            subscribers.tell(missing(slot));
            assert_eq!(block_on(quick.next()), Ok(missing(slot)));
        }
        (0..MAX_BACKLOG).for_each(|slot| assert_eq!(block_on(slow.next()), Ok(missing(slot))));
        (0..2).for_each(|_| assert_eq!(block_on(slow.next()), Err(Error::Lagged)));
        assert_eq!((subscribers.counts(), subscribers.recent.len()), ((1, 1), REMEMBERED_EVENTS));
    }

    #[test]
    fn a_subscriber_that_leaves_makes_room_for_another() {
        let mut queues = Queues::default();
        let mut feeds = Vec::from_iter((0..MAX_QUEUES).map(|_| queues.add().unwrap()));
        assert_eq!(queues.add().err(), Some(Error::TooManySubscribers));
        feeds.pop();
        assert!(queues.add().is_ok());
    }
}
