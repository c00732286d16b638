//! Shreds that came down the trees of a relay map that this node has not heard of.
//!
//! A leader announces a relay map once, so a node that was away at that moment misses it, and if
//! the leader was away, everyone does. Whoever sent such a shred knows its relay map. So the node
//! asks them for it, and keeps the shreds for a moment, to relay those that turn out to be its
//! duty. Anyone can name a relay map that does not exist, so the room and the asking are shared by
//! sender.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_shred::{Slot, VerifiedShred};

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::wire::message::{Message, Request};
use crate::wire::relay_map::RelayMapId;

/// The most shreds that wait, and for how long. A whole 8 MB block can come within a round trip.
const MAX_WAITING: usize = 16_384;
const RELAY_MAP_TIMEOUT: Duration = ms(1000);

/// This many senders are asked at a time, this often.
const ASKED: usize = 2;
const RETRY: Duration = ms(40);

pub(crate) struct Waiting {
    pub(crate) from: ValidatorIndex,
    pub(crate) shred: VerifiedShred,
    map_id: (Slot, RelayMapId),
    since: Time,
}

#[derive(Default)]
pub(crate) struct AwaitingRelayMap {
    /// By sender, oldest first. No queue is empty.
    waiting: BTreeMap<ValidatorIndex, VecDeque<Waiting>>,
    count: usize,
    ask_at: Time,
}

impl AwaitingRelayMap {
    pub(crate) fn keep(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        map_id: RelayMapId,
        shred: VerifiedShred,
    ) {
        let (map_id, senders) = ((shred.signed_header().slot, map_id), self.waiting.len().max(1));
        let own = self.waiting.entry(from).or_default();
        own.push_back(Waiting { from, shred, map_id, since: now });
        if self.count < MAX_WAITING {
            self.count += 1;
        } else if own.len() > MAX_WAITING.div_ceil(senders) {
            own.pop_front();
        } else {
            self.waiting.values_mut().max_by_key(|queue| queue.len()).map(VecDeque::pop_front);
            self.tidy();
        }
    }

    /// Takes the shreds that have waited for this relay map.
    pub(crate) fn release(&mut self, map_id: (Slot, RelayMapId)) -> Vec<Waiting> {
        let mut released = Vec::new();
        for queue in self.waiting.values_mut() {
            let ready;
            (ready, *queue) = queue.drain(..).partition(|it| it.map_id == map_id);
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

    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        for queue in self.waiting.values_mut() {
            while queue.pop_front_if(|oldest| env.now >= oldest.since + RELAY_MAP_TIMEOUT).is_some()
            {
            }
        }
        self.tidy();
        self.ask_at = env.now + RETRY;
        let queues = Vec::from_iter(self.waiting.values());
        for _ in 0..ASKED.min(self.count) {
            let queue = queues[out.rng.usize(..queues.len())];
            let drawn = &queue[out.rng.usize(..queue.len())];
            let request =
                Message::Request(out.nonce(env), Request::RelayMap(drawn.map_id.0, drawn.map_id.1));
            out.send_message(env, drawn.from, &request);
        }
    }
}
