//! A leader that holds its block back, and then has the others relay it during the next slot.
//!
//! A relay limits itself to its share of what a recipient's link can take, and it reads that share
//! from the relay map. So the jammer signs a different map for every validator, in which that
//! validator is the only head. Each of them then sends at the full rate, and all to the same victims.

use std::sync::Arc;

use kestrel_protocol::{
    Assignment, Body, Cluster, MAX_DATAGRAM_BYTES, Message, RelayMap, RelayMapId, Route, WaveShape,
};
use kestrel_scenario::link::OVERHEAD_BYTES;
use kestrel_scenario::script::{Cheat, Script, ScriptedSlot};
use kestrel_scenario::time::{MILLI, Micros, Span};
use kestrel_shred::{CodedSet, Shred};

use crate::outbox::Outbox;

/// The rate at which the jammer sends, which leaves a little of its link for its node.
const SENDING_MBIT: usize = 9_500;

/// After a pause, the jammer sends the packets that were due in at most this much of the lost time.
const LONGEST_BURST: Micros = 5 * MILLI;

/// How long before the jam the maps are announced, and how often each is sent.
const ANNOUNCEMENT_LEAD: Micros = 200 * MILLI;
const ANNOUNCEMENT_COPIES: usize = 3;

/// One in this many validators is a victim.
const VICTIMS_ONE_IN: usize = 5;

pub(crate) struct Jammer {
    script: Arc<Script>,
    cluster: Arc<Cluster>,
    scripted: ScriptedSlot,
    /// When the shreds are sent.
    span: Span,
    next_tick: Micros,
    /// Every shred of the block. This is empty until the maps have been announced.
    shreds: Vec<Shred>,
    heads: Vec<usize>,
    /// How many packets have been sent.
    sent: usize,
}

impl Jammer {
    pub fn new(
        script: &Arc<Script>,
        cluster: &Arc<Cluster>,
        scripted: &ScriptedSlot,
    ) -> Option<Self> {
        let span = script.span_of(scripted.slot.next());
        (scripted.cheat == Some(Cheat::Jam)).then(|| Self {
            script: script.clone(),
            cluster: cluster.clone(),
            scripted: scripted.clone(),
            span,
            next_tick: span.from - ANNOUNCEMENT_LEAD,
            shreds: Vec::new(),
            heads: Vec::new(),
            sent: 0,
        })
    }

    /// Whether `body` is the relay map that the honest node has made for the slot. The first map
    /// that a validator gets is the one that it keeps.
    pub fn hides(&self, body: &Body) -> bool {
        let Body::Message(bytes) = body else { return false };
        matches!(Message::parse(bytes), Ok(Message::RelayMap(part)) if part.slot == self.scripted.slot)
    }

    /// Sends what is due, and returns whether there is more to send.
    pub fn tick(&mut self, now: Micros, out: &mut Outbox) -> bool {
        if now < self.next_tick {
            return true;
        }
        if self.shreds.is_empty() {
            self.prepare(out);
            self.next_tick = self.span.from;
            return true;
        }
        let elapsed = (now - self.next_tick + MILLI).min(LONGEST_BURST) as usize;
        let due = elapsed * SENDING_MBIT / (8 * (MAX_DATAGRAM_BYTES + OVERHEAD_BYTES));
        let all = self.heads.len() * self.shreds.len();
        for packet in self.sent..all.min(self.sent + due) {
            // Each head begins at a place of its own, so that the victims must rebuild every set.
            let (round, head) = (packet / self.heads.len(), packet % self.heads.len());
            let place = (head * self.shreds.len() / self.heads.len() + round) % self.shreds.len();
            let route = Route::Tree(RelayMapId::FIRST_WAVE);
            out.seal(self.heads[head], Body::Shred(route, self.shreds[place].clone()));
        }
        (self.sent, self.next_tick) = (self.sent + due, now + MILLI);
        let done = self.sent >= all || self.next_tick >= self.span.until;
        out.cheated.extend(done.then_some(self.scripted.slot));
        !done
    }

    pub fn next_deadline(&self) -> Micros {
        self.next_tick
    }

    /// Shreds the block, and sends every head its own map.
    fn prepare(&mut self, out: &mut Outbox) {
        let (script, slot) = (&self.script, self.scripted.slot);
        let bytes = script.contents(&self.scripted, 0);
        let sets = Vec::from_iter(script.shredder(&self.scripted).sets(&bytes));
        self.shreds = sets.iter().flat_map(CodedSet::shreds).map(Shred::from).collect();

        let (members, key) =
            (self.cluster.epoch(slot).members(), script.test_key(self.scripted.leader));
        let next_leader = self.cluster.leader(slot.next());
        let zone = |rank: usize| {
            (rank.is_multiple_of(VICTIMS_ONE_IN) || members[rank].index == next_leader).then_some(0)
        };
        let shape = WaveShape { relays: u16::MAX, ..WaveShape::default() };
        for (head_rank, head) in members.iter().map(|member| member.index.get()).enumerate() {
            if head == self.scripted.leader {
                continue;
            }
            let assign = |rank| Assignment::new(zone(rank), false, rank == head_rank);
            let map = RelayMap { shape, members: (0..members.len()).map(assign).collect() };
            for part in map.sign(script.cluster, &key, slot, RelayMapId::FIRST_WAVE) {
                let body = Message::RelayMap(part).encode();
                (0..ANNOUNCEMENT_COPIES).for_each(|_| out.seal(head, body.clone()));
            }
            self.heads.push(head);
        }
    }
}
