//! What the hostile peers can do: sign anything for their own slots, forge shreds for the node's
//! slots, and send any of that by any route at any time.

use arbitrary::Arbitrary;
use kestrel_protocol::{
    BlockStatus, Body, Fingerprint, LANDMARKS, Message, Need, Nonce, Position, Probe, RelayMap,
    RelayMapId, Report, Request, Route, Shown, ShredBitmap, Status, ValidatorIndex,
};
use kestrel_shred::{BlockRef, CodedSet, Header, SecretKey, SetId, Slot};

use super::rig::Rig;
use super::stripes::granted;
use super::waves::{AnyMap, Burst, SignedMaps, relay_map_id, route_of_wave};
use super::{bits, ms};
use crate::cast::{self, ID, KEYS, STAKES};
use crate::pick;

#[derive(Arbitrary, Debug)]
pub enum PeerAction {
    /// Makes a block, and perhaps sends all of it.
    Sign {
        slot: i8,
        parent: u8,
        len: u16,
        fill: u8,
        send: bool,
    },
    /// Signs an altered copy of a set.
    Mutation {
        set: u8,
        mutation: Mutation,
    },
    /// Sends the shreds of a set whose bits are set in `which`.
    Shreds {
        set: u8,
        which: u8,
        route: u8,
    },
    Burst(Burst),
    RelayMap {
        slot: i8,
        number: u8,
        map: AnyMap,
    },
    /// Claims to lack this many shreds of the sets whose bits are not set in `sets`.
    Status {
        slot: i8,
        sets: u8,
        shreds: Option<u8>,
    },
    Request {
        age: i16,
        set: u8,
        ask: Question,
    },
    /// Replies to one of the node's requests, in the name of whoever was asked.
    Reply {
        to: u8,
        reply: Reply,
    },
    /// A message with arbitrary bytes.
    Raw(Vec<u8>),
    Replay(u8),
}

#[derive(Arbitrary, Debug)]
pub enum Mutation {
    Slot(u64),
    ParentSlot(Option<u8>),
    Number(u16),
    Len(u16),
    Last,
    Previous(u8),
    Payload(u16),
    Signer,
}

#[derive(Arbitrary, Debug)]
pub enum Question {
    Probe { wants_report: bool },
    Shreds { held: u8, count: u8 },
    Headers { oldest: u8 },
    Tail,
    Status { from: u8, proofs: Vec<u8> },
    RelayMap(u8),
}

#[derive(Arbitrary, Debug)]
pub enum Reply {
    Honest,
    Nothing,
    Alive { knows_challenge: bool, report: AnyReport },
    Headers(u8),
    Tip { block: u8, slot: Option<u64> },
}

#[derive(Arbitrary, Debug)]
pub struct AnyReport {
    round_trips: u8,
    delivery_percent: u8,
    suspects: u8,
}

impl From<AnyReport> for Report {
    fn from(report: AnyReport) -> Self {
        let AnyReport { round_trips, delivery_percent, suspects } = report;
        Self {
            position: Position([round_trips; LANDMARKS]),
            delivery_percent: Some(delivery_percent).filter(|&percent| percent <= 100),
            suspects: bits(suspects).map(usize::from).collect(),
        }
    }
}

#[derive(Default)]
pub struct Peers {
    sent: Vec<(ValidatorIndex, Body)>,
    maps: SignedMaps,
}

/// Any member but the node.
pub fn peer(number: u8) -> ValidatorIndex {
    ValidatorIndex(u32::from(number) % (STAKES.len() as u32 - 1) + 1)
}

/// The key with which the peers sign for `slot`, and whether that is the true leader's key.
fn signer(rig: &Rig, slot: Slot) -> (&'static SecretKey, bool) {
    let leader = rig.judge.path.cluster().leader(slot).get();
    (&KEYS[leader.max(1)], leader != 0)
}

impl Peers {
    pub fn act(&mut self, rig: &mut Rig, from: u8, action: PeerAction) {
        let mut from = peer(from);
        let bodies = match action {
            PeerAction::Sign { slot, parent, len, fill, send } => {
                let shreds = sign(rig, slot, parent, &vec![fill; usize::from(len % 8192)]);
                // A shred counts as direct only if its leader sends it.
                let path = rig.judge.path;
                let place = path.near(rig.now, slot);
                if path.is_direct() && !path.node_leads(place) {
                    from = path.cluster().leader(place);
                }
                if send { shreds } else { Vec::new() }
            }
            PeerAction::Mutation { set, mutation } => return mutation.apply(rig, set),
            PeerAction::Shreds { set, which, route: form @ 250.. } => {
                let [one, other] = [set, which].map(|it| pick(&rig.judge.sets, it));
                let Some((one, other)) = one.zip(other).map(|it| (*it.0.header(), *it.1.header()))
                else {
                    return;
                };
                let shown = match form {
                    250 => Shown::Fingerprints(vec![(one.slot, Fingerprint(which.into()))]),
                    251 => Shown::AskHeaders(vec![one.slot]),
                    252 => Shown::AskShreds(vec![one.slot]),
                    253 => Shown::Headers(vec![one, other]),
                    254 => Shown::Half(Box::new(one), other.id()),
                    _ => Shown::Lacking(one.id()),
                };
                vec![Message::Shown(shown).encode()]
            }
            PeerAction::Shreds { set, which, route } => {
                let route = match route % 16 {
                    13 => Route::LATER_WAVE,
                    14 => Route::Repair,
                    15 => Route::Evidence,
                    wave => route_of_wave(rig, wave),
                };
                let Some(set) = pick(&rig.judge.sets, set) else { return };
                let total = set.header().shape.total();
                let indices = bits(which).filter(|&index| usize::from(index) < total);
                indices.map(|index| Body::Shred(route, set.shred(index).into())).collect()
            }
            PeerAction::Burst(burst) => return burst.send(rig, &self.maps, from),
            PeerAction::RelayMap { slot, number, map } => {
                self.sign_map(rig, rig.judge.path.near(rig.now, slot), number, map.into())
            }
            PeerAction::Status { slot, sets, shreds } => {
                let slot = rig.judge.path.near(rig.now, slot);
                let lacking = shreds.map_or(Need::EVERYTHING, |shreds| Need {
                    shreds,
                    held: Some(ShredBitmap([shreds; 32])),
                });
                let need =
                    |number: u8| if sets >> number & 1 == 1 { Need::NOTHING } else { lacking };
                let blocks =
                    vec![BlockStatus::Open { slot, first: 0, sets: (0..8).map(need).collect() }];
                let status = Status { until: slot, spare_mbit: 100, blocks, ..Status::default() };
                vec![Message::Status(status).encode()]
            }
            PeerAction::Request { age, set, ask } => {
                let Some(set) = pick(&rig.judge.sets, set) else { return };
                let nonce = rig.now + ms(32_768) - ms((i64::from(age) + 32_768) as u64);
                vec![ask.about(set, Nonce::at(nonce)).encode()]
            }
            PeerAction::Reply { to, reply } => {
                let Some((asked, request)) = pick(&rig.heard, to) else { return };
                from = *asked;
                reply.to(rig, request)
            }
            PeerAction::Raw(bytes) => vec![Body::Message(bytes.into())],
            PeerAction::Replay(back) => {
                let Some((sender, body)) = pick(&self.sent, back) else { return };
                from = *sender;
                vec![body.clone()]
            }
        };
        self.send(rig, from, bodies);
    }

    fn sign_map(&mut self, rig: &mut Rig, slot: Slot, number: u8, map: RelayMap) -> Vec<Body> {
        let (id, (key, is_leader)) = (relay_map_id(number), signer(rig, slot));
        let parts = map.sign(ID, key, slot, id);
        // The default map is never announced, so the node refuses one that is.
        if is_leader && id != RelayMapId::DEFAULT {
            rig.judge.signed_map(slot, id, &map);
            self.maps.entry((slot, id)).or_insert(map);
        }
        parts.into_iter().map(|part| Message::RelayMap(part).encode()).collect()
    }

    pub fn help(&mut self, rig: &mut Rig) {
        for (asked, request) in std::mem::take(&mut rig.heard) {
            let bodies = Reply::Honest.to(rig, &request);
            self.send(rig, asked, bodies);
        }
    }

    pub fn send(&mut self, rig: &mut Rig, from: ValidatorIndex, bodies: Vec<Body>) {
        for body in bodies {
            self.sent.push((from, body.clone()));
            rig.deliver(from, body);
        }
    }
}

fn sign(rig: &mut Rig, slot: i8, parent: u8, block: &[u8]) -> Vec<Body> {
    let slot = rig.judge.path.near(rig.now, slot);
    let parent = rig.judge.parent(slot, parent).filter(|parent| parent.slot < slot);
    let (key, is_leader) = signer(rig, slot);
    let sets = cast::shred(key, slot, parent, block);
    let shreds = sets.iter().flat_map(CodedSet::shreds);
    let bodies = shreds.map(|shred| Body::Shred(route_of_wave(rig, 0), shred.into()));
    let bodies = bodies.collect();
    sets.into_iter().for_each(|set| rig.judge.signed(set, is_leader));
    bodies
}

impl Mutation {
    fn apply(self, rig: &mut Rig, set: u8) {
        let sets = &rig.judge.sets;
        let Some(set) = pick(sets, set) else { return };
        let (mut header, mut payloads) = (**set.header(), set.payloads());
        match self {
            Self::Slot(slot) => header.slot = Slot(slot),
            Self::ParentSlot(slot) => header.parent_slot = slot.map(|slot| Slot(slot.into())),
            Self::Number(number) => header.number = number,
            Self::Len(len) => header.len = len.into(),
            Self::Last => header.last ^= true,
            Self::Previous(set) => header.previous = pick(sets, set).unwrap().header().id(),
            Self::Payload(at) => payloads[usize::from(at) % set.payloads().len()] ^= 1,
            Self::Signer => {}
        }
        if let (Self::Slot(_) | Self::ParentSlot(_), Some((slot, _))) =
            (&self, header.predecessor())
        {
            header.previous = BlockRef::made_up(slot, 0).id.into();
        }
        // Keep only headers that survive encoding, because no other header could arrive from the
        // network.
        if Header::from_bytes(&header.to_bytes()) == Ok(header) {
            let impostor = matches!(self, Self::Signer).then(|| (&KEYS[3], false));
            let (key, is_leader) = impostor.unwrap_or(signer(rig, header.slot));
            rig.judge.signed(CodedSet::sign(header, payloads, ID, key), is_leader);
        }
    }
}

impl Question {
    fn about(self, set: &CodedSet, nonce: Nonce) -> Message {
        let (slot, set) = (set.header().slot, set.header().id());
        let low = |slot: u8| Slot(slot.into());
        let ask = match self {
            Self::Probe { wants_report } => {
                let report_for = wants_report.then_some(slot);
                return Message::Probe(nonce, Probe { challenge: 1, report_for });
            }
            Self::Shreds { held, count } => {
                Request::Shreds { slot, set, held: ShredBitmap([held; 32]), count }
            }
            Self::Headers { oldest } => Request::Headers { slot, set, oldest: low(oldest) },
            Self::Tail => Request::Tail(slot),
            Self::Status { from, proofs } => {
                Request::Status { from: low(from), proofs: proofs.into_iter().map(low).collect() }
            }
            Self::RelayMap(number) => Request::RelayMap(slot, relay_map_id(number)),
        };
        Message::Request(nonce, ask)
    }
}

impl Reply {
    fn answer_probe(self, nonce: Nonce, probe: &Probe) -> Message {
        let Self::Alive { knows_challenge, report } = self else {
            return Message::Alive(nonce, probe.challenge, None, Default::default());
        };
        Message::Alive(
            nonce,
            probe.challenge ^ u64::from(!knows_challenge),
            Some(report.into()),
            Default::default(),
        )
    }

    fn to(self, rig: &Rig, request: &Message) -> Vec<Body> {
        let (nonce, ask) = match request {
            Message::Request(nonce, ask) => (*nonce, ask),
            Message::Probe(nonce, probe) => return vec![self.answer_probe(*nonce, probe).encode()],
            Message::Wish(nonce, wish) => {
                return vec![Message::Grant(*nonce, granted(wish)).encode()];
            }
            _ => return Vec::new(),
        };
        let judge = &rig.judge;
        let headers = |set: SetId| {
            Message::Headers(nonce, judge.chain(set).take(16).map(|set| **set.header()).collect())
        };
        let repair = |shred| Body::Shred(Route::Repair, shred);
        let message = match (self, ask) {
            (Self::Honest, Request::Shreds { set, .. }) => {
                let shreds = judge.chain(*set).take(1).flat_map(|set| set.shreds());
                return shreds.map(|shred| repair(shred.into())).collect();
            }
            (Self::Honest, Request::Tail(slot)) => {
                let mut sets = judge.sets.iter();
                let last = sets.find(|set| set.header().last && set.header().slot == *slot);
                return Vec::from_iter(last.map(|set| repair(set.shred(0).into())));
            }
            (Self::Honest, Request::Headers { set, .. }) => headers(*set),
            (Self::Honest, Request::Status { .. }) => {
                Message::Tip(nonce, rig.node.tip(), rig.node.cluster().digests(rig.node.tip()))
            }
            (Self::Honest | Self::Nothing | Self::Alive { .. }, _) => Message::Nothing(nonce),
            (Self::Headers(set), _) => {
                headers(pick(&judge.sets, set).map(|set| set.header().id()).unwrap_or_default())
            }
            (Self::Tip { block, slot }, _) => {
                let moved = |tip: BlockRef| BlockRef { slot: slot.map_or(tip.slot, Slot), ..tip };
                let tip = judge.block(block).map(moved);
                let mut digests = rig.node.cluster().digests(tip);
                digests.settings ^= u64::from(block % 8 == 7);
                Message::Tip(nonce, tip, digests)
            }
        };
        vec![message.encode()]
    }
}
