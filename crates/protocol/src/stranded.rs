//! Shreds that came down the trees of a view that this node has not heard of.
//!
//! A leader announces a view once, so a node that was away at that moment misses it, and if the
//! leader was away, everyone does. Whoever sent such a shred knows its view. So the node asks them
//! for it, and keeps the shreds for a moment, to relay those that turn out to be its duty.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_shred::{Slot, VerifiedShred};

use crate::context::Context;
use crate::time::ms;
use crate::{Ask, Message, Time, ValidatorIndex, ViewNumber};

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
    /// Oldest first.
    waiting: VecDeque<Waiting>,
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
        if self.waiting.len() == MAX_WAITING {
            self.waiting.pop_front();
        }
        let view = (shred.signed_header().slot, view);
        self.waiting.push_back(Waiting { from, shred, view, since: now });
    }

    /// Takes the shreds that have waited for this view.
    pub(crate) fn release(&mut self, view: (Slot, ViewNumber)) -> VecDeque<Waiting> {
        let released;
        (released, self.waiting) = self.waiting.drain(..).partition(|it| it.view == view);
        released
    }

    pub(crate) fn wake_at(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.ask_at }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        while self.waiting.pop_front_if(|oldest| cx.now >= oldest.since + PATIENCE).is_some() {}
        self.ask_at = cx.now + RETRY;
        for _ in 0..ASKED.min(self.waiting.len()) {
            let drawn = &self.waiting[cx.rng.usize(..self.waiting.len())];
            let request = Message::Request(cx.nonce(), Ask::View(drawn.view.0, drawn.view.1));
            cx.tell(drawn.from, &request);
        }
    }
}
