//! Replays and floods: packets that nobody asked for, sent to everyone at a steady rate.

use std::sync::Arc;

use kestrel_protocol::{
    Body, Datagram, KeyPrefix, MAX_DATAGRAM_BYTES, Message, RelayMapId, Request, Route,
    ShredBitmap, Time, ValidatorIndex, WIRE_VERSION,
};
use kestrel_scenario::rng::{self, Rng};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{Script, ScriptedFault};
use kestrel_scenario::time::{MILLI, Micros, NEVER, SECOND, Span};
use kestrel_shred::{Header, SecretKey, Shred, Shredder, Slot, Unhashed};

use crate::outbox::{Outbox, Sending, Traffic, flipped};

/// How many packets a replayer keeps in each of its two stores: the latest packets, and a sample of
/// all that it ever sent.
const MEMORY: usize = 1024;

/// After a pause, a node sends the packets that were due in at most this much of the time that it
/// lost.
const LONGEST_BURST: Micros = 20 * MILLI;

pub(crate) struct Noise {
    script: Arc<Script>,
    node: usize,
    span: Span,
    pps: i64,
    /// How many packets have fallen due since the span began.
    spent: i64,
    source: Source,
}

enum Source {
    Replay(Replay),
    Flood(Flood),
}

impl Noise {
    pub fn new(
        script: &Arc<Script>,
        node: usize,
        fault: &ScriptedFault,
        genesis: Time,
        now: Micros,
    ) -> Option<Self> {
        let (pps, source) = match fault.kind {
            FaultKind::Replay { pps } => (pps, Source::Replay(Replay::default())),
            FaultKind::Flood { pps, outsider } => {
                (pps, Source::Flood(Flood { outsider, genesis, forgery: None, forged: Vec::new() }))
            }
            _ => return None,
        };
        let span = Span::new(fault.span.from.max(now), fault.span.until);
        Some(Self { script: script.clone(), node, span, pps: pps.into(), spent: 0, source })
    }

    /// Remembers a datagram that the honest node sent, so that it can be replayed.
    pub fn remember(&mut self, to: usize, packet: &Datagram, rng: &mut Rng) {
        if let Source::Replay(replay) = &mut self.source {
            replay.remember(to, packet, rng);
        }
    }

    pub fn replays(&self) -> bool {
        matches!(self.source, Source::Replay(_))
    }

    pub fn tick(&mut self, now: Micros, rng: &mut Rng, out: &mut Outbox) {
        let due_by = |at: Micros| (at.min(self.span.until) - self.span.from) * self.pps / SECOND;
        for _ in self.spent.max(due_by(now - LONGEST_BURST))..due_by(now) {
            let nodes = self.script.world.validators();
            let to = (self.node + rng.usize(1..nodes)) % nodes;
            match &mut self.source {
                Source::Replay(replay) => replay.send(to, rng, out),
                Source::Flood(flood) => flood.send(&self.script, now, to, rng, out),
            }
        }
        self.spent = self.spent.max(due_by(now));
    }

    /// When the next batch of packets is due. There is at most one batch a millisecond.
    pub fn next_deadline(&self) -> Micros {
        let next = self.span.from + ((self.spent + 1) * SECOND + self.pps - 1) / self.pps;
        if next > self.span.until { NEVER } else { next + (-next).rem_euclid(MILLI) }
    }
}

/// What the node has sent, each packet with its receiver.
#[derive(Default)]
struct Replay {
    seen: usize,
    latest: Vec<(usize, Datagram)>,
    /// A uniform sample of everything that the node has sent.
    ever: Vec<(usize, Datagram)>,
}

impl Replay {
    fn remember(&mut self, to: usize, packet: &Datagram, rng: &mut Rng) {
        let places = [self.seen % MEMORY, rng.usize(..=self.seen)];
        for (kept, place) in [&mut self.latest, &mut self.ever].into_iter().zip(places) {
            if kept.len() < MEMORY {
                kept.push((to, packet.clone()));
            } else if let Some(old) = kept.get_mut(place) {
                *old = (to, packet.clone());
            }
        }
        self.seen += 1;
    }

    /// Replays one datagram. If it has only shreds, the first gets a new MAC and goes to `to`. Any other goes unchanged to
    /// its original receiver.
    fn send(&self, to: usize, rng: &mut Rng, out: &mut Outbox) {
        let kept = if rng.bool() { &self.latest } else { &self.ever };
        match rng.choice(kept) {
            Some((_, it)) if !it.bodies().any(|body| matches!(body, Body::Message(_))) => {
                out.seal_alone(to, it.frames[0].body.clone())
            }
            Some((to, packet)) => out.send(*to, packet.clone()),
            None => {}
        }
    }
}

struct Flood {
    outsider: bool,
    genesis: Time,
    /// A shred of the current slot that is valid except that the wrong key signed it.
    forgery: Option<Shred>,
    /// Altered copies of `forgery` that are ready to send.
    forged: Vec<Shred>,
}

impl Flood {
    fn send(&mut self, script: &Script, now: Micros, to: usize, rng: &mut Rng, out: &mut Outbox) {
        let slot = script.slot_at(now);
        let body = match rng.u8(..3) {
            0 => return out.sends.push_back((to, Sending::Traffic(junk(rng)))),
            // Each forgery names a different set, so no cache can spare the receiver a signature
            // check.
            1 => Body::Shred(Route::Tree(RelayMapId::DEFAULT), self.forge(script, slot, rng)),
            _ => {
                let nonce = out.nonce(to, self.genesis, now * 1_000 + rng.u64(..1_000_000) as i64);
                Message::Request(nonce, costly_ask(script, slot, rng)).encode()
            }
        };
        if self.outsider {
            let peer = ValidatorIndex(to as u32);
            let mut packet = out.authenticator.seal(peer, body);
            if let Body::Shred(..) = packet.frames[0].body {
                // An overheard head stays valid over any other shred, which must be hashed to be refused.
                packet.frames[0].tag = rng.u64(..);
                packet = out.authenticator.reseal(peer, packet);
            } else {
                // Half of the requests claim to come from the validator whose place it has taken.
                packet.head.tag = rng.u64(..);
                packet.head.sender =
                    if rng.bool() { packet.head.sender } else { KeyPrefix(rng.u64(..)) };
            }
            out.send(to, packet);
        } else {
            out.seal_alone(to, body);
        }
    }

    /// Returns the next forged shred. Forgeries are hashed in batches, because hashing them one by
    /// one would starve the wrapped node of CPU.
    fn forge(&mut self, script: &Script, slot: Slot, rng: &mut Rng) -> Shred {
        while self.forged.is_empty() {
            let model = self.forgery(script, slot).as_bytes();
            let altered = [(); Shred::BATCH].map(|()| flipped(model, rng));
            let well_formed = Vec::from_iter(altered.iter().flat_map(|it| Unhashed::parse(it)));
            Unhashed::hash_each(&well_formed, |shred| self.forged.push(shred));
        }
        self.forged.pop().expect("it is not empty")
    }

    fn forgery(&mut self, script: &Script, slot: Slot) -> &Shred {
        self.forgery.take_if(|shred| shred.signed_header().slot != slot);
        self.forgery.get_or_insert_with(|| {
            let key = SecretKey::from_seed(rng::derive(script.scenario.seed, "forger", 0));
            let parent = script.slot(slot).and_then(|scripted| scripted.parent);
            let mut shredder =
                Shredder::new(script.cluster, key, script.settings.coding, slot, parent);
            let shred = shredder.next_set(&vec![0; script.settings.coding.set_bytes()]).shred(0);
            // Only a header that names the slot's leader costs its receiver a signature check.
            let Some(scripted) = script.slot(slot) else { return shred.into() };
            let signer = script.test_key(scripted.leader).public();
            let header = Header { signer, ..**shred.signed_header() }.to_bytes();
            let sent = &header[..Header::BYTES - shred.signed_header().merkle_root.len()];
            let bytes = [sent, &shred.as_bytes()[sent.len()..]].concat();
            Shred::parse(&bytes).expect("any signer is well formed")
        })
    }
}

/// A datagram of random bytes. Half of them start with the right wire version.
fn junk(rng: &mut Rng) -> Traffic {
    let mut bytes = vec![0; rng.usize(1..=MAX_DATAGRAM_BYTES)];
    rng.fill(&mut bytes);
    if rng.bool() {
        bytes[0] = WIRE_VERSION;
    }
    Traffic::Raw(bytes.into())
}

/// A request for as much as the protocol allows, which names a real block where it can.
fn costly_ask(script: &Script, running: Slot, rng: &mut Rng) -> Request {
    let scripted = &script.slots[rng.usize(..script.slots.len().min(running.0 as usize + 1))];
    let (slot, set) = (scripted.slot, scripted.block().id.into());
    match rng.u8(..4) {
        0 => Request::Shreds { slot, set, held: ShredBitmap::default(), count: u8::MAX },
        1 => Request::Headers { slot, set, oldest: Slot(0) },
        2 => Request::Tail(slot),
        _ => Request::Status { from: Slot(0), proofs: Vec::new() },
    }
}
