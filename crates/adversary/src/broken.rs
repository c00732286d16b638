//! A leader that sends shreds which make no valid block: they are badly coded, or they stop half
//! way.
//!
//! The honest node takes no part in this. If it did, it would hold a whole block, and serve that to
//! whoever asked.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_protocol::{Body, Cluster, RelayMapId, Route, WaveTrees, default_map};
use kestrel_scenario::script::{Cheat, Script, ScriptedSlot};
use kestrel_scenario::time::{Micros, NEVER};
use kestrel_shred::{CodedSet, Header, PAYLOAD_BYTES, Shred};

use crate::outbox::Outbox;

pub(crate) struct BrokenBlock {
    script: Arc<Script>,
    cluster: Arc<Cluster>,
    scripted: ScriptedSlot,
    /// The shreds to send, in order, each with its time and its head. This is `None` until the slot
    /// starts.
    unsent: Option<VecDeque<(Micros, usize, Shred)>>,
}

impl BrokenBlock {
    pub fn new(
        script: &Arc<Script>,
        cluster: &Arc<Cluster>,
        scripted: &ScriptedSlot,
    ) -> Option<Self> {
        scripted.is_broken().then(|| Self {
            script: script.clone(),
            cluster: cluster.clone(),
            scripted: scripted.clone(),
            unsent: None,
        })
    }

    /// Sends what is due, and returns whether there is more to send.
    pub fn tick(&mut self, now: Micros, out: &mut Outbox) -> bool {
        if now < self.next_deadline() {
            return true;
        }
        let mut unsent = self.unsent.take().unwrap_or_else(|| self.schedule());
        while let Some((_, head, shred)) = unsent.pop_front_if(|next| next.0 <= now) {
            out.seal(head, Body::Shred(Route::Tree(RelayMapId::DEFAULT), shred));
        }
        let done = unsent.is_empty();
        out.cheated.extend(done.then_some(self.scripted.slot));
        self.unsent = Some(unsent);
        !done
    }

    pub fn next_deadline(&self) -> Micros {
        match &self.unsent {
            Some(unsent) => unsent.front().map_or(NEVER, |&(at, ..)| at),
            None => self.script.publish_at(&self.scripted),
        }
    }

    /// Spreads the shreds evenly over the slot, each to the head of its tree.
    fn schedule(&self) -> VecDeque<(Micros, usize, Shred)> {
        let bytes = self.script.contents(&self.scripted, 0);
        let mut sets: Vec<_> = self.script.shredder(&self.scripted).sets(&bytes).collect();
        let whole: usize = sets.iter().map(|set| set.header().shape.total()).sum();
        let half = sets.len() / 2;
        match self.scripted.cheat {
            Some(Cheat::Truncate) => sets.truncate(half),
            _ => self.spoil(&mut sets[half..]),
        }
        let (cluster, slot) = (&self.cluster, self.scripted.slot);
        let trees = WaveTrees::new(cluster, slot, RelayMapId::DEFAULT, &default_map(cluster, slot));
        let (start, slot_len) = (self.script.publish_at(&self.scripted), self.script.time_of(1.0));
        let timed = |(sent, shred): (Micros, Shred)| {
            let head = trees.tree(shred.signed_header().number, shred.index()).head();
            (start + slot_len * sent / whole as Micros, head.get(), shred)
        };
        (0..).zip(sets.iter().flat_map(CodedSet::shreds).map(Shred::from)).map(timed).collect()
    }

    /// Alters one recovery shred of the first of `sets`, and signs all the sets again so that they
    /// form one chain.
    fn spoil(&self, sets: &mut [CodedSet]) {
        let key = self.script.test_key(self.scripted.leader);
        let mut previous = sets[0].header().previous;
        for (place, set) in sets.iter_mut().enumerate() {
            let mut payloads = set.payloads();
            if place == 0 {
                payloads[set.header().shape.data() * PAYLOAD_BYTES] ^= 1;
            }
            let header = Header { previous, ..**set.header() };
            *set = CodedSet::sign(header, payloads, self.script.cluster, &key);
            previous = set.header().id();
        }
    }
}
