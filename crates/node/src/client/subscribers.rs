//! Delivering events to clients. Each client has its own bounded queue, so a slow client cannot
//! slow the node or the other clients.

use std::collections::VecDeque;

use kestrel_protocol::{Event, Time};
use kestrel_shred::Lane;

pub(crate) use crate::client::feed::Feed;
use crate::client::feed::{self, Feeder, Item};
use crate::error::Error;

/// The most subscriptions that may be open. The same limit applies separately to byte streams, and to the
/// filtered subscriptions, by which the program follows its own health.
const MAX_QUEUES: usize = 256;

/// How many of the latest events are kept, so that a replay can give them exactly.
const REMEMBERED_EVENTS: usize = 2048;

/// An event, and when it happened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimedEvent {
    /// When the event happened, by the node's wall clock. It is `Time(0)` if a replay reconstructed
    /// the event from the store.
    pub at: Time,
    /// The lane that it happened in; `None` if it is about the whole node.
    pub lane: Option<Lane>,
    /// What happened.
    pub event: Event,
    /// Whether the event happened before the subscription began.
    pub replayed: bool,
}

/// The slots that one turn reports missing in one lane make a run.
impl Item for TimedEvent {
    fn distance_to(&self, later: &Self) -> Option<u64> {
        let (Event::Missing(first), Event::Missing(slot)) = (&self.event, &later.event) else {
            return None;
        };
        let is_alike =
            (self.at, self.lane, self.replayed) == (later.at, later.lane, later.replayed);
        slot.0.checked_sub(first.0).filter(|_| is_alike)
    }

    fn advance(&mut self, distance: u64) {
        if let Event::Missing(slot) = &mut self.event {
            slot.0 += distance;
        }
    }
}

/// Whether a queue takes an item; `None` if it takes all.
type Filter<T> = Option<fn(&T) -> bool>;

/// The node's ends of the queues of all subscriptions, all byte streams or all deliveries.
pub(crate) struct Queues<T = TimedEvent> {
    /// Each with the only lane that it takes, if it does not take all.
    queues: Vec<(Feeder<T>, Option<Lane>, Filter<T>)>,
    cut_off: u64,
}

impl<T> Default for Queues<T> {
    fn default() -> Self {
        Self { queues: Vec::new(), cut_off: 0 }
    }
}

impl<T: Item> Queues<T> {
    pub(crate) fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub(crate) fn add(&mut self, only: Option<Lane>) -> Result<Feed<T>, Error> {
        self.open(only, None)
    }

    pub(crate) fn add_for(
        &mut self,
        only: Option<Lane>,
        takes: fn(&T) -> bool,
    ) -> Result<Feed<T>, Error> {
        self.open(only, Some(takes))
    }

    fn open(&mut self, only: Option<Lane>, takes: Filter<T>) -> Result<Feed<T>, Error> {
        self.queues.retain(|(queue, ..)| !queue.is_closed());
        let alike = self.queues.iter().filter(|(.., it)| it.is_some() == takes.is_some());
        if alike.count() == MAX_QUEUES {
            return Err(Error::TooManySubscribers);
        }
        let (feeder, feed) = feed::new();
        self.queues.push((feeder, only, takes));
        Ok(feed)
    }

    /// Queues `item`. Readers that are waiting hear of it only by [`Self::wake`].
    pub(crate) fn deliver(&mut self, lane: Option<Lane>, item: &T) {
        self.queues.retain_mut(|(queue, only, takes)| {
            if takes.is_some_and(|takes| !takes(item))
                || only.zip(lane).is_some_and(|(only, lane)| only != lane)
            {
                return true;
            } else if queue.is_closed() {
                return false;
            }
            let has_room = queue.push(item.clone());
            self.cut_off += u64::from(!has_room);
            has_room
        });
    }

    pub(crate) fn wake(&mut self) {
        self.queues.iter_mut().for_each(|(queue, ..)| queue.wake());
    }
}

/// All of a node's subscriptions and byte streams, and the events that it has most recently sent.
#[derive(Default)]
pub(crate) struct Subscribers {
    pub(crate) events: Queues,
    pub(crate) byte_streams: Queues,
    pub(crate) recent: VecDeque<TimedEvent>,
}

impl Subscribers {
    pub(crate) fn deliver(&mut self, timed: TimedEvent) {
        match timed.event {
            Event::SetAvailable { .. } => return self.byte_streams.deliver(timed.lane, &timed),
            Event::ProofMended(_) => return self.events.deliver(timed.lane, &timed),
            Event::Complete { .. } => self.byte_streams.deliver(timed.lane, &timed),
            _ => {}
        }
        self.events.deliver(timed.lane, &timed);
        if self.recent.len() == REMEMBERED_EVENTS {
            self.recent.pop_front();
        }
        self.recent.push_back(TimedEvent { replayed: true, ..timed });
    }

    /// Whether any byte stream is open. If so, a client is waiting for each set to be written.
    pub(crate) fn wants_bytes(&self) -> bool {
        !self.byte_streams.is_empty()
    }

    /// How many subscriptions and byte streams are open, and how many have been cut off for being
    /// slow.
    pub(crate) fn counts(&self) -> (usize, u64) {
        let all = [&self.events, &self.byte_streams];
        let open =
            all.iter().flat_map(|kind| &kind.queues).filter(|(queue, ..)| !queue.is_closed());
        (open.count(), all.iter().map(|kind| kind.cut_off).sum())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::Slot;

    use super::*;
    use crate::block_on;
    use crate::client::feed::MAX_BACKLOG;

    fn missing(slot: usize) -> TimedEvent {
        TimedEvent {
            at: Time(1 + slot as u64),
            lane: None,
            event: Event::Missing(Slot(slot as u64)),
            replayed: false,
        }
    }

    #[test]
    fn a_slow_subscriber_gets_an_unbroken_run_and_then_the_reason_while_others_go_on() {
        let mut subscribers = Subscribers::default();
        let [mut slow, mut quick] = [(); 2].map(|()| subscribers.events.add(None).unwrap());
        for slot in 0..2 * MAX_BACKLOG {
            subscribers.deliver(missing(slot));
            assert_eq!(block_on(quick.next()), Ok(missing(slot)));
        }
        (0..MAX_BACKLOG).for_each(|slot| assert_eq!(block_on(slow.next()), Ok(missing(slot))));
        (0..2).for_each(|_| assert_eq!(block_on(slow.next()), Err(Error::Lagged)));
        assert_eq!((subscribers.counts(), subscribers.recent.len()), ((1, 1), REMEMBERED_EVENTS));
    }

    // Bug 3621.
    #[test]
    fn a_root_that_passes_any_number_of_empty_slots_cuts_off_no_subscriber() {
        let mut subscribers = Subscribers::default();
        let mut feed = subscribers.events.add(None).unwrap();
        // The slots are of one lane of three, and a few have blocks.
        let slots = (0..30 * MAX_BACKLOG).step_by(3).filter(|it| it % 1000 != 0).chain([7, 7, 5]);
        let events = slots.map(|slot| TimedEvent { at: Time(1), ..missing(slot) });
        events.clone().for_each(|event| subscribers.deliver(event));
        events.for_each(|event| assert_eq!(block_on(feed.next()), Ok(event)));
        assert!(feed.is_empty() && subscribers.counts() == (1, 0));
    }

    #[test]
    fn a_subscriber_that_leaves_makes_room_for_another() {
        let mut queues = Queues::<TimedEvent>::default();
        let mut feeds = Vec::from_iter((0..MAX_QUEUES).map(|_| queues.add(None).unwrap()));
        assert_eq!(queues.add(None).err(), Some(Error::TooManySubscribers));
        feeds.pop();
        assert!(queues.add(None).is_ok());
    }
}
