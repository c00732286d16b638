//! Shreds that came down the trees of a view that this node has not heard of.
//!
//! A leader announces a view once, so a node that was away at that moment misses it, and if the
//! leader was away, everyone does. Whoever sent such a shred knows its view. So the node asks them
//! for it, and keeps the shreds for a moment, to relay those that turn out to be its duty.
//! Anyone can name a view that does not exist, so the room and the asking are shared by sender.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_shred::{Slot, VerifiedShred};

use crate::cluster::epoch::ValidatorIndex;
use crate::io::context::Context;
use crate::time::{Time, ms};
use crate::wire::message::{Ask, Message};
use crate::wire::relay_map::ViewNumber;

/// The most shreds that wait, and for how long. A whole 8 MB block can come within a round trip.
const MAX_WAITING: usize = 16_384;
const PATIENCE: Duration = ms(1000);

/// This many senders are asked at a time, this often.
const ASKED: usize = 2;
const RETRY: Duration = ms(40);

pub(crate) struct Waiting {
    pub(crate) from: ValidatorIndex,
    pub(crate) shred: VerifiedShred,
    view: (Slot, ViewNumber),
    since: Time,
}

#[derive(Default)]
pub(crate) struct Stranded {
    /// By sender, oldest first. No queue is empty.
    waiting: BTreeMap<ValidatorIndex, VecDeque<Waiting>>,
    count: usize,
    ask_at: Time,
}

impl Stranded {
    pub(crate) fn keep(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        view: ViewNumber,
        shred: VerifiedShred,
    ) {
        let (view, senders) = ((shred.signed_header().slot, view), self.waiting.len().max(1));
        let own = self.waiting.entry(from).or_default();
        own.push_back(Waiting { from, shred, view, since: now });
        if self.count < MAX_WAITING {
            self.count += 1;
        } else if own.len() > MAX_WAITING.div_ceil(senders) {
            own.pop_front();
        } else {
            self.waiting.values_mut().max_by_key(|queue| queue.len()).map(VecDeque::pop_front);
            self.tidy();
        }
    }

    /// Takes the shreds that have waited for this view.
    pub(crate) fn release(&mut self, view: (Slot, ViewNumber)) -> Vec<Waiting> {
        let mut released = Vec::new();
        for queue in self.waiting.values_mut() {
            let ready;
            (ready, *queue) = queue.drain(..).partition(|it| it.view == view);
            released.extend(ready);
        }
        self.tidy();
        released
    }

    fn tidy(&mut self) {
        self.waiting.retain(|_, queue| !queue.is_empty());
        self.count = self.waiting.values().map(VecDeque::len).sum();
    }

    pub(crate) fn wake_at(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.ask_at }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        for queue in self.waiting.values_mut() {
            while queue.pop_front_if(|oldest| cx.now >= oldest.since + PATIENCE).is_some() {}
        }
        self.tidy();
        self.ask_at = cx.now + RETRY;
        let queues = Vec::from_iter(self.waiting.values());
        for _ in 0..ASKED.min(self.count) {
            let queue = queues[cx.rng.usize(..queues.len())];
            let drawn = &queue[cx.rng.usize(..queue.len())];
            let request = Message::Request(cx.nonce(), Ask::View(drawn.view.0, drawn.view.1));
            cx.tell(drawn.from, &request);
        }
    }
}
