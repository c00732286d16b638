//! What the hostile peers can do: sign anything for their own slots, forge shreds for the node's
//! slots, and send any of that by any route at any time.

use arbitrary::Arbitrary;
use kestrel_protocol::{
    Body, Message, Nonce, RelayMap, RelayMapId, Request, Route, ShredBitmap, SignedRelayMap,
    SlotTrees, Time, ValidatorIndex,
};
use kestrel_shred::{BlockRef, CodedSet, Header, SecretKey, SetId, Slot};

use super::ms;
use super::rig::Rig;
use crate::cast::{self, AUTHENTICATORS, CLUSTER, ID, KEYS, STAKES};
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
    RelayMap {
        slot: i8,
        number: u8,
        down: u8,
        far: u8,
        shortcut: bool,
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
    /// A message with arbitrary bytes, or an [`Alteration`] if the bytes encode one.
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
    Probe,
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
    Alive(u16),
    Headers(u8),
    Tip { block: u8, slot: Option<u64> },
}

/// Sends one shred of a set from its parent, and then the rest of the set in one batch, with a byte
/// changed in some of them. This is the only way to get a false shred into deferred verification,
/// and it works only in an epoch that makes the node a leaf. The corpus input `a1d8a6aa` starts
/// with such an epoch.
struct Alteration {
    set: u8,
    /// A bitmap of the indices of the shreds that are changed.
    which: u8,
    at: usize,
    flip: u8,
}

impl Alteration {
    /// Decodes an alteration from bytes that start with 128 or more, as no message does. It is
    /// encoded this way because a new variant of [`PeerAction`] would change the meaning of the
    /// corpus's inputs.
    fn parse(bytes: &[u8]) -> Option<Self> {
        let &[high @ 128..=255, set, which, low, flip] = bytes.first_chunk()? else { return None };
        Some(Self { set, which, at: u16::from_le_bytes([low, high % 8]).into(), flip })
    }

    fn apply(self, rig: &mut Rig) {
        let Some(set) = pick(&rig.judge.sets, self.set) else { return };
        let (header, node) = (set.header(), ValidatorIndex(0));
        let slot_trees = SlotTrees::new(rig.node.cluster(), header.slot, &RelayMap::default());
        let datagram = |index: u8| {
            let parent = slot_trees.tree(header.number, index).parent(node)?;
            let body = Body::Shred(Route::Tree(relay_map_id(0)), set.shred(index).into());
            let mut bytes = AUTHENTICATORS[parent.get()].seal(node, body).to_bytes();
            if bits(self.which).any(|bit| bit == usize::from(index)) {
                let at = self.at % bytes.len();
                bytes[at] ^= self.flip;
            }
            Some(bytes)
        };
        let datagrams = Vec::from_iter(header.shape.indices().filter_map(datagram));
        let datagrams = Vec::from_iter(datagrams.iter().map(Vec::as_slice));
        let (first, rest) = datagrams.split_at(datagrams.len().min(1));
        rig.receive(first);
        rig.receive(rest);
    }
}

#[derive(Default)]
pub struct Peers {
    sent: Vec<(ValidatorIndex, Body)>,
}

/// The slot that is `offset` slots, modulo 20, from the current one.
pub fn slot_near(now: Time, offset: i8) -> Slot {
    let running = CLUSTER.clock().slot_at(now).unwrap_or_default();
    Slot(running.0.saturating_add_signed((offset % 20).into()))
}

/// The key with which the peers sign for `slot`, and whether that is the true leader's key.
fn signer(slot: Slot) -> (&'static SecretKey, bool) {
    let leader = CLUSTER.leader(slot).get();
    (&KEYS[leader.max(1)], leader != 0)
}

fn relay_map_id(number: u8) -> RelayMapId {
    RelayMapId::new(number % RelayMapId::COUNT as u8).unwrap()
}

fn bits(byte: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |bit| byte >> bit & 1 == 1)
}

impl Peers {
    pub fn act(&mut self, rig: &mut Rig, from: u8, action: PeerAction) {
        let mut from = ValidatorIndex(u32::from(from) % (STAKES.len() as u32 - 1) + 1);
        let bodies = match action {
            PeerAction::Sign { slot, parent, len, fill, send } => {
                let shreds = sign(rig, slot, parent, &vec![fill; usize::from(len % 8192)]);
                if send { shreds } else { Vec::new() }
            }
            PeerAction::Mutation { set, mutation } => return mutation.apply(rig, set),
            PeerAction::Shreds { set, which, route } => {
                let route = match route % 7 {
                    5 => Route::Repair,
                    6 => Route::Evidence,
                    map => Route::Tree(relay_map_id(map)),
                };
                let Some(set) = pick(&rig.judge.sets, set) else { return };
                let indices = bits(which).filter(|&index| index < set.header().shape.total());
                indices.map(|index| Body::Shred(route, set.shred(index as u8).into())).collect()
            }
            PeerAction::RelayMap { slot, number, down, far, shortcut } => {
                let make = if shortcut { RelayMap::shortcut } else { RelayMap::new };
                let (slot, map) = (slot_near(rig.now, slot), make(bits(down), bits(far)));
                let signed =
                    SignedRelayMap::new(ID, signer(slot).0, slot, relay_map_id(number), map);
                vec![Message::RelayMap(signed).encode()]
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
            PeerAction::Raw(bytes) => match Alteration::parse(&bytes) {
                Some(alteration) => return alteration.apply(rig),
                None => vec![Body::Message(bytes.into())],
            },
            PeerAction::Replay(back) => {
                let Some((sender, body)) = pick(&self.sent, back) else { return };
                from = *sender;
                vec![body.clone()]
            }
        };
        self.send(rig, from, bodies);
    }

    pub fn help(&mut self, rig: &mut Rig) {
        for (asked, request) in std::mem::take(&mut rig.heard) {
            let bodies = Reply::Honest.to(rig, &request);
            self.send(rig, asked, bodies);
        }
    }

    fn send(&mut self, rig: &mut Rig, from: ValidatorIndex, bodies: Vec<Body>) {
        for body in bodies {
            self.sent.push((from, body.clone()));
            rig.deliver(from, body);
        }
    }
}

fn sign(rig: &mut Rig, slot: i8, parent: u8, block: &[u8]) -> Vec<Body> {
    let slot = slot_near(rig.now, slot);
    let parent = rig.judge.parent(parent).filter(|parent| parent.slot < slot);
    let (key, is_leader) = signer(slot);
    let sets = cast::shred(key, slot, parent, block);
    let shreds = sets.iter().flat_map(CodedSet::shreds);
    let bodies = shreds.map(|shred| Body::Shred(Route::Tree(relay_map_id(0)), shred.into()));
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
        // Keep only headers that survive encoding, because no other header could arrive from the
        // network.
        if Header::from_bytes(&header.to_bytes()) == Ok(header) {
            let impostor = matches!(self, Self::Signer).then(|| (&KEYS[3], false));
            let (key, is_leader) = impostor.unwrap_or(signer(header.slot));
            rig.judge.signed(CodedSet::sign(header, payloads, ID, key), is_leader);
        }
    }
}

impl Question {
    fn about(self, set: &CodedSet, nonce: Nonce) -> Message {
        let (slot, set) = (set.header().slot, set.header().id());
        let low = |slot: u8| Slot(slot.into());
        let ask = match self {
            Self::Probe => return Message::Probe(nonce),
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
    fn to(self, rig: &Rig, request: &Message) -> Vec<Body> {
        let (nonce, ask) = match request {
            Message::Request(nonce, ask) => (*nonce, ask),
            Message::Probe(nonce) => {
                let remoteness = if let Self::Alive(remoteness) = self { remoteness } else { 0 };
                return vec![Message::Alive(*nonce, remoteness).encode()];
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
            (Self::Honest, Request::Status { .. }) => Message::Tip(nonce, rig.node.tip(), true),
            (Self::Honest | Self::Nothing | Self::Alive(_), _) => Message::Nothing(nonce),
            (Self::Headers(set), _) => {
                headers(pick(&judge.sets, set).map(|set| set.header().id()).unwrap_or_default())
            }
            (Self::Tip { block, slot }, _) => {
                let moved = |tip: BlockRef| BlockRef { slot: slot.map_or(tip.slot, Slot), ..tip };
                Message::Tip(nonce, judge.block(block).map(moved), block % 2 == 0)
            }
        };
        vec![message.encode()]
    }
}
