//! A follower that takes all that it can from its upstreams, and tries to have a say in the trees.

use std::sync::Arc;

use kestrel_protocol::{
    Bitmap, Body, Compute, Follow, Message, Nonce, PathKeys, Probe, RelayMapId, Report, Request,
    Route, ShredBitmap, Status, Time, UPSTREAM_PATHS,
};
use kestrel_scenario::rng::Rng;
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{Script, ScriptedFault};
use kestrel_scenario::time::{MILLI, Micros, NEVER, SECOND, Span};
use kestrel_shred::Shred;

use crate::outbox::Outbox;

pub(crate) struct Leech {
    script: Arc<Script>,
    node: usize,
    /// For each upstream, in the order in which the follower names them.
    keys: Vec<PathKeys>,
    span: Span,
    pps: u32,
    /// What the follower's clock shows at genesis.
    genesis: Time,
    /// The packets of its own that are due before this time have been sent.
    sent_until: Micros,
    /// A shred that the honest node has shown its upstreams.
    sample: Option<Shred>,
}

impl Leech {
    pub fn new(
        script: &Arc<Script>,
        node: usize,
        fault: &ScriptedFault,
        compute: &dyn Compute,
        (genesis, now): (Time, Micros),
    ) -> Option<Self> {
        let FaultKind::Leech { pps } = fault.kind else { return None };
        let (own, upstreams) = (script.test_key(node), script.world.nodes[node].upstreams.iter());
        let keys = upstreams.enumerate().map(|(number, &upstream)| {
            let upstream = script.test_key(upstream).public();
            let shared = compute.guest_pair_key(script.cluster, &own, &upstream);
            PathKeys::new(&shared, &own.public(), &upstream, (number * UPSTREAM_PATHS) as u64)
        });
        Some(Self {
            script: script.clone(),
            node,
            keys: keys.collect(),
            span: fault.span,
            pps,
            genesis,
            sent_until: fault.span.from.max(now),
            sample: None,
        })
    }

    fn upstreams(&self) -> &[usize] {
        &self.script.world.nodes[self.node].upstreams
    }

    /// Makes a `Follow` ask for a feed with every shred of each set.
    pub fn alter(&mut self, now: Micros, to: usize, body: Body) -> Body {
        let upstream = self.upstreams().iter().position(|&it| it == to);
        match (&body, upstream.filter(|_| self.span.contains(now))) {
            (Body::Shred(_, shred), _) => self.sample = Some(shred.clone()),
            (Body::Message(bytes), Some(_)) => {
                if let Ok(Message::Follow(nonce, follow)) = Message::parse(bytes) {
                    let follow = Follow { delivery_percent: 0, ..follow };
                    return Message::Follow(nonce, follow).encode();
                }
            }
            _ => {}
        }
        body
    }

    pub fn next_deadline(&self) -> Micros {
        if self.sent_until < self.span.until { self.sent_until + MILLI } else { NEVER }
    }

    pub fn tick(&mut self, now: Micros, rng: &mut Rng, out: &mut Outbox) {
        if now < self.next_deadline() {
            return;
        }
        let count = |until: Micros| until * Micros::from(self.pps) / SECOND;
        for number in count(self.sent_until)..count(now.min(self.span.until)) {
            let upstream = rng.usize(..self.upstreams().len());
            let nonce =
                out.nonce(self.upstreams()[upstream], self.genesis, now * 1000 + number % 1000);
            let packet = self.keys[upstream].seal(self.body(now, nonce, rng));
            out.send(self.upstreams()[upstream], packet);
        }
        self.sent_until = now;
    }

    /// Mostly a request for all the shreds of a recent block's last set, or for its headers.
    fn body(&self, now: Micros, nonce: Nonce, rng: &mut Rng) -> Body {
        let running = self.script.slot_at(now);
        let recent = self.script.slot(self.script.slot_at(now - 2 * SECOND));
        let block = recent.unwrap_or(&self.script.slots[0]).block();
        let (slot, set, held) = (block.slot, block.id.into(), ShredBitmap::default());
        let suspects = Bitmap::from_iter(0..self.script.world.validators());
        let complaint = Report { delivery_percent: Some(0), suspects, ..Report::default() };
        let message = match (rng.u8(..10), self.sample.clone()) {
            (0, Some(shred)) => return Body::Shred(Route::Tree(RelayMapId::FIRST_WAVE), shred),
            (1, Some(shred)) => return Body::Shred(Route::Evidence, shred),
            (2, _) => Message::Status(Status {
                until: running,
                spare_mbit: u16::MAX,
                ..Status::default()
            }),
            (3, _) => Message::Alive(nonce, 0, Some(complaint), Default::default()),
            (4, _) => Message::Probe(nonce, Probe { challenge: 0, report_for: Some(running) }),
            (5, _) => {
                Message::Request(nonce, Request::Headers { slot, set, oldest: Default::default() })
            }
            _ => Message::Request(nonce, Request::Shreds { slot, set, held, count: u8::MAX }),
        };
        message.encode()
    }
}
