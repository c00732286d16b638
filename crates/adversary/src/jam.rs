//! A leader that holds its block back, and then has the others relay it during the next slot.
//!
//! A relay limits itself to its share of what a recipient's link can take, and it reads that share
//! from the relay map. So the jammer signs a different map for each head, in which that
//! validator is the only one. Each of them then sends at the full rate, and all to the same victims.
//!
//! With `sole_relay`, the head is also the only relay of its map, and the victims are its leaves. That
//! tests the limit on a relay's share, where the plain jam tests the limit on a head's.
//!
//! The jam goes as a first wave, which relays hold back least. If the jammer needs that wave to
//! [frame](crate::frame) the richest relays, the jam goes as laps. Their maps are fixed, so it can
//! only send every shred under each of them.
//!
//! With stripes there is no map to sign. The jammer hands every member the shreds of the stripes that the
//! next leader carries, to be spread twice or sent as a lap.

use std::sync::Arc;

use kestrel_protocol::{
    Assignment, Body, Cluster, Errand, Layout, MAX_DATAGRAM_BYTES, RelayMap, RelayMapId, Route,
    StripeSet, WaveShape, WaveTrees, fixed_map,
};
use kestrel_scenario::link::OVERHEAD_BYTES;
use kestrel_scenario::scenario::Jam;
use kestrel_scenario::script::{Cheat, Script, ScriptedSlot};
use kestrel_scenario::time::{MILLI, Micros, Span};
use kestrel_shred::{CodedSet, Shred};

use crate::frame::frame_richest;
use crate::outbox::{Outbox, is_map_of};

/// The rate at which the jammer sends, which leaves a little of its link for its node.
const SENDING_MBIT: usize = 9_500;

/// After a pause, the jammer sends the packets that were due in at most this much of the lost time.
const LONGEST_BURST: Micros = 5 * MILLI;

/// How long before the jam the maps are announced, and any framing is done.
const ANNOUNCEMENT_LEAD: Micros = 200 * MILLI;

/// The victims are the next leader, and this percentage of the validators with least stake. With
/// fewer, the heads would not build up the queues that prolong the jam. With more, each victim would
/// still get enough of the next block.
const VICTIM_PERCENT: usize = 15;

/// This percentage of the validators with most stake are not made heads. Their large links would
/// pass the jammer's shreds on too quickly for a queue to build up.
const SPARED_PERCENT: usize = 10;

enum Way {
    /// This node has been signed a first wave of which it is the only head.
    Head(usize),
    Lap(RelayMapId, Box<WaveTrees>),
    Errand(usize, Errand),
}

pub(crate) struct Jammer {
    script: Arc<Script>,
    cluster: Arc<Cluster>,
    scripted: ScriptedSlot,
    jam: Jam,
    /// When the shreds are sent.
    span: Span,
    next_tick: Micros,
    /// Every shred of the block. This is empty until the maps have been announced.
    shreds: Vec<Shred>,
    /// Every shred is sent by each of these ways.
    ways: Vec<Way>,
    /// How many packets have been sent.
    sent: usize,
}

impl Jammer {
    pub fn new(
        script: &Arc<Script>,
        cluster: &Arc<Cluster>,
        scripted: &ScriptedSlot,
    ) -> Option<Self> {
        let Some(Cheat::Jam(jam)) = scripted.cheat else { return None };
        let start = script.span_of(script.scenario.slot_after(scripted.slot)).from;
        let span = Span::new(start, start + script.jam_time(jam));
        Some(Self {
            jam,
            script: script.clone(),
            cluster: cluster.clone(),
            scripted: scripted.clone(),
            span,
            next_tick: span.from - ANNOUNCEMENT_LEAD,
            shreds: Vec::new(),
            ways: Vec::new(),
            sent: 0,
        })
    }

    /// Whether `body` is the relay map that the honest node has made for the slot. The first map
    /// that a validator gets is the one that it keeps.
    pub fn hides(&self, body: &Body) -> bool {
        is_map_of(body, self.scripted.slot)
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
        let mut due = elapsed * SENDING_MBIT / (8 * (MAX_DATAGRAM_BYTES + OVERHEAD_BYTES));
        let all = self.ways.len() * self.shreds.len();
        if self.jam.for_ms.is_some() {
            due = due.min((all * elapsed).div_ceil((self.span.until - self.span.from) as usize));
        }
        for packet in self.sent..all.min(self.sent + due) {
            // Each head begins at a place of its own, so that the victims must rebuild every set.
            let (round, head) = (packet / self.ways.len(), packet % self.ways.len());
            let place = (head * self.shreds.len() / self.ways.len() + round) % self.shreds.len();
            let shred = &self.shreds[place];
            let (route, to) = match &self.ways[head] {
                &Way::Head(node) => (Route::FIRST_WAVE, node),
                &Way::Errand(node, errand) => (Route::Head(errand), node),
                Way::Lap(id, trees) => (
                    Route::Tree(*id),
                    trees.tree(shred.signed_header().number, shred.index()).head().get(),
                ),
            };
            if to != self.scripted.leader {
                out.seal(to, Body::Shred(route, shred.clone()));
            }
        }
        (self.sent, self.next_tick) = (self.sent + due, now + MILLI);
        let done = self.sent >= all || self.next_tick >= self.span.until;
        out.cheated.extend(done.then_some(self.scripted.slot));
        !done
    }

    pub fn next_deadline(&self) -> Micros {
        self.next_tick
    }

    /// Shreds the block, does any framing, and sends every head its own map.
    fn prepare(&mut self, out: &mut Outbox) {
        let (script, slot) = (&self.script, self.scripted.slot);
        let bytes = script.contents(&self.scripted, 0);
        let sets = Vec::from_iter(script.shredder(&self.scripted).sets(&bytes));
        self.shreds = sets.iter().flat_map(CodedSet::shreds).map(Shred::from).collect();

        let (epoch, jammer) = (self.cluster.epoch(slot), self.scripted.leader);
        let (members, next_leader) =
            (epoch.members(), self.cluster.leader(script.scenario.slot_after(slot)));
        if self.cluster.uses_stripes() {
            let layout = Layout::new(&self.cluster, epoch);
            let seats = epoch.rank(next_leader).map_or(StripeSet::NONE, |rank| layout.seats(rank));
            let is_aimed = |it: &Shred| {
                seats.contains(layout.stripe((slot, it.signed_header().number, it.index())))
            };
            if self.shreds.iter().any(is_aimed) {
                self.shreds.retain(is_aimed);
            }
            let errand = if self.jam.frame {
                Errand::Lap
            } else {
                Errand::Spread { twice: true, echo: false }
            };
            return self.ways.extend(members.iter().map(|it| Way::Errand(it.index.get(), errand)));
        }
        let first_victim = members.len() - members.len() * VICTIM_PERCENT / 100;
        let is_victim = |rank: usize| rank >= first_victim || members[rank].index == next_leader;
        let others = (0..members.len()).filter(|&rank| members[rank].index.get() != jammer);
        let (victims, heads): (Vec<_>, Vec<_>) = others.partition(|&rank| is_victim(rank));
        // With all victims but one as its relays, a head sends every shred to each of them twice.
        let relays = if self.jam.sole_relay { 1 } else { victims.len().saturating_sub(1) as u16 };
        let shape = WaveShape { relays, twice_to_relays: true, ..WaveShape::default() };

        let key = script.test_key(jammer);
        if self.jam.frame {
            frame_richest(&self.cluster, &key, slot, &self.shreds, out);
            let lap = |id| {
                let map = fixed_map(&self.cluster, slot, id)?;
                Some(Way::Lap(id, WaveTrees::new(&self.cluster, slot, id, &map).into()))
            };
            self.ways
                .extend((0..RelayMapId::LATER_WAVES).map(RelayMapId::later_wave).filter_map(lap));
            return;
        }
        for head in heads.into_iter().skip(members.len() * SPARED_PERCENT / 100) {
            let assign = |rank| {
                let (is_head, is_sole) = (rank == head, self.jam.sole_relay);
                let is_in_zone = is_victim(rank) || (is_sole && is_head);
                Assignment::new(is_in_zone.then_some(0), !is_sole || is_head, is_head)
            };
            let map = RelayMap { shape, members: (0..members.len()).map(assign).collect() };
            let to = members[head].index.get();
            out.announce(to, &map.sign(script.cluster, &key, slot, RelayMapId::FIRST_WAVE));
            self.ways.push(Way::Head(to));
        }
    }
}
