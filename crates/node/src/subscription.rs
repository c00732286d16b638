//! Telling clients of events. Each has its own bounded queue, so that none can slow the node.

use std::collections::VecDeque;

use kestrel_protocol::{Event, Time};
use tokio::sync::mpsc;

use crate::Error;
use crate::replay::Replay;

/// The events that a client may be behind by before it is cut off: some minutes' worth.
const BACKLOG: usize = 4096;

/// The most subscriptions, and the most byte streams.
const MAX_LISTENERS: usize = 256;

/// The latest events, which a replay gives exactly as they were.
const REMEMBERED: usize = 2048;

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
pub(crate) struct Listeners {
    queues: Vec<mpsc::Sender<Result<TimedEvent, Error>>>,
    cut_off: u64,
}

impl Listeners {
    pub(crate) fn add(&mut self) -> Result<Feed, Error> {
        self.queues.retain(|queue| !queue.is_closed());
        if self.queues.len() == MAX_LISTENERS {
            return Err(Error::TooManySubscribers);
        }
        // The last place is kept for saying that the others are full.
        let (sender, queue) = mpsc::channel(BACKLOG + 1);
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
pub(crate) struct Audience {
    pub(crate) subscribers: Listeners,
    pub(crate) byte_streams: Listeners,
    pub(crate) recent: VecDeque<TimedEvent>,
}

impl Audience {
    pub(crate) fn tell(&mut self, timed: TimedEvent) {
        if let Event::Extended { .. } = timed.event {
            return self.byte_streams.tell(&timed);
        }
        self.subscribers.tell(&timed);
        if self.recent.len() == REMEMBERED {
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
        let all = [&self.subscribers, &self.byte_streams];
        let open = all.iter().flat_map(|kind| &kind.queues).filter(|queue| !queue.is_closed());
        (open.count(), all.iter().map(|kind| kind.cut_off).sum())
    }
}

/// A node's events, in order. See [`Node::subscribe`](crate::Node::subscribe).
pub struct Subscription {
    pub(crate) replay: Option<Replay>,
    pub(crate) live: Feed,
}

impl Subscription {
    /// The next event. If the call is cancelled, no event is lost.
    ///
    /// # Errors
    /// [`Error::Lagged`] after the last event that a slow subscriber had room for, and
    /// [`Error::Stopped`] after the node's last. Either is final.
    pub async fn next(&mut self) -> Result<TimedEvent, Error> {
        if let Some(replay) = &mut self.replay {
            match replay.next().await? {
                Some(timed) => return Ok(timed),
                None => self.replay = None,
            }
        }
        self.live.next().await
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
        let mut audience = Audience::default();
        let [mut slow, mut quick] = [(); 2].map(|()| audience.subscribers.add().unwrap());
        for slot in 0..2 * BACKLOG {
            audience.tell(missing(slot));
            assert_eq!(block_on(quick.next()), Ok(missing(slot)));
        }
        (0..BACKLOG).for_each(|slot| assert_eq!(block_on(slow.next()), Ok(missing(slot))));
        (0..2).for_each(|_| assert_eq!(block_on(slow.next()), Err(Error::Lagged)));
        assert_eq!((audience.counts(), audience.recent.len()), ((1, 1), REMEMBERED));
    }

    #[test]
    fn a_subscriber_that_leaves_makes_room_for_another() {
        let mut listeners = Listeners::default();
        let mut feeds = Vec::from_iter((0..MAX_LISTENERS).map(|_| listeners.add().unwrap()));
        assert_eq!(listeners.add().err(), Some(Error::TooManySubscribers));
        feeds.pop();
        assert!(listeners.add().is_ok());
    }
}
