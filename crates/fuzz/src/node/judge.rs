//! Keeps everything that was ever signed, and checks the node against the requirements of
//! `docs/protocol.md` and `docs/node-rules.md`. The assertions' messages cite those requirements.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use kestrel_protocol::{
    BlockInfo, Body, Errand, Event, MAX_BLOCK_BYTES, MAX_DATAGRAM_BYTES, Message, Recovered,
    RelayMap, RelayMapId, Route, Time, Transmit, ValidatorIndex, Write,
};
use kestrel_shred::{BareShred, BlockRef, CodedSet, Header, Lane, SetId, SignedHeader, Slot};
use kestrel_store::Reader;

use crate::cast::{CLUSTER, ID, KEYS, Path};
use crate::pick;

/// The least time between two statuses to one peer.
const STATUS_PERIOD: std::time::Duration = std::time::Duration::from_millis(25);

#[derive(Default)]
pub struct Judge {
    pub path: Path,
    /// Every set that anyone has made, forgeries too, oldest first.
    pub sets: Vec<Rc<CodedSet>>,
    /// The headers that their slot's true leader signed.
    genuine: BTreeMap<SetId, SignedHeader>,
    /// The headers that a root from the client covers. These count whoever signed them (I2).
    covered: BTreeMap<SetId, SignedHeader>,
    /// The headers that a fetched id covers. These count only after `epochs_end`, where no leader is known (I2).
    fetched: BTreeMap<SetId, SignedHeader>,
    /// The last place of the node's epochs.
    pub epochs_end: Slot,
    /// The waves for which a leader has signed a map that has heads send twice to relays.
    sent_twice: BTreeSet<(Slot, RelayMapId)>,
    /// The most copies of each shred that the node has been asked to send as the head of a first wave.
    copies_as_head: BTreeMap<(Slot, u16, u8), usize>,
    /// Slots that the node has recorded as its own.
    led: BTreeSet<Slot>,
    /// The headers that the node has asked its signer to sign, whether or not they were signed.
    requested: Vec<Header>,
    /// The blocks that the store has confirmed as rooted. `damaged` has the slots whose stored
    /// bytes were damaged.
    rooted: BTreeSet<BlockRef>,
    damaged: BTreeSet<Slot>,
    process: ProcessState,
}

/// What the node has done since it was last started.
#[derive(Default)]
struct ProcessState {
    /// How often each shred has been sent to each peer in each wave.
    relayed: BTreeMap<(Slot, u16, u8, RelayMapId, ValidatorIndex), usize>,
    statuses_sent: BTreeMap<ValidatorIndex, Time>,
    completed: BTreeMap<BlockRef, BlockInfo>,
    roots: BTreeMap<Lane, BlockRef>,
}

impl Judge {
    pub fn new(path: Path) -> Self {
        Self { path, ..Self::default() }
    }

    fn lane(&self, place: Slot) -> Lane {
        self.path.lanes().lane_of(place)
    }

    pub fn signed(&mut self, set: CodedSet, by_leader: bool) {
        if by_leader {
            self.genuine.insert(set.header().id(), *set.header());
        }
        self.sets.push(set.into());
    }

    pub fn signed_map(&mut self, slot: Slot, id: RelayMapId, map: &RelayMap) {
        if map.shape.twice_to_relays {
            self.sent_twice.insert((slot, id));
        }
    }

    pub fn handed_over(&mut self, header: &Header, index: u8, errand: Errand) {
        if let Errand::Spread { twice, .. } = errand {
            let copies =
                self.copies_as_head.entry((header.slot, header.number, index)).or_default();
            *copies = (1 + usize::from(twice)).max(*copies);
        }
    }

    /// Picks one of the blocks that have been made, counting back from the newest.
    pub fn block(&self, back: u8) -> Option<BlockRef> {
        let blocks = Vec::from_iter(self.sets.iter().filter_map(|set| set.header().block()));
        pick(&blocks, back).copied()
    }

    /// Picks a block as [`Self::block`] does, or genesis for a quarter of the values of `back`. For half of them,
    /// the block is of the lane of `child`.
    pub fn parent(&self, child: Slot, back: u8) -> Option<BlockRef> {
        let blocks = self.sets.iter().filter_map(|set| set.header().block());
        let blocks = blocks.filter(|it| back >= 128 || self.lane(it.slot) == self.lane(child));
        pick(&Vec::from_iter(blocks), back).copied().filter(|_| back < 192)
    }

    /// The set `id` and its predecessors, continuing into earlier blocks.
    pub fn chain(&self, id: SetId) -> impl Iterator<Item = &Rc<CodedSet>> {
        let find = |id| self.sets.iter().rfind(|set| set.header().id() == id);
        std::iter::successors(find(id), move |set| find(set.header().previous))
    }

    /// Whether the block that ends in `last` is longer than any epoch allows, so that it must be voided (I8).
    fn is_too_long(&self, last: &SignedHeader) -> bool {
        let headers = self.chain(last.id()).map(|set| set.header());
        let len: u32 = headers.take_while(|it| it.slot == last.slot).map(|it| it.len).sum();
        len as usize > CLUSTER.largest_block_bytes()
    }

    pub fn named_root(&mut self, root: BlockRef) {
        let headers = Vec::from_iter(self.chain(root.id.into()).map(|set| *set.header()));
        self.covered.extend(headers.into_iter().map(|header| (header.id(), header)));
    }

    pub fn fetched(&mut self, block: BlockRef) {
        let headers = Vec::from_iter(self.chain(block.id.into()).map(|set| *set.header()));
        self.fetched.extend(headers.into_iter().map(|header| (header.id(), header)));
    }

    /// Whether an id from the client stands in for the leader of this header.
    fn is_vouched_for(&self, header: &SignedHeader) -> bool {
        let is_in = |headers: &BTreeMap<_, _>| headers.get(&header.id()) == Some(header);
        is_in(&self.covered) || (is_in(&self.fetched) && header.slot > self.epochs_end)
    }

    pub fn damaged(&mut self, slot: Slot) {
        self.damaged.insert(slot);
    }

    pub fn lost_disk(&mut self) {
        self.rooted.clear();
    }

    pub fn started(&mut self, recovered: &Recovered) {
        let by_lane = |block: &BlockRef| (self.lane(block.slot), *block);
        let roots: BTreeMap<_, _> = self.rooted.iter().map(by_lane).collect();
        let kept = BTreeMap::from_iter(recovered.roots.iter().map(by_lane));
        assert_eq!(kept, roots, "D2: the root was lost");
        let completed = recovered.blocks.iter().map(|info| (info.block, *info)).collect();
        self.process = ProcessState { roots, completed, ..ProcessState::default() };
    }

    /// Checks a header that the node stores or sends.
    fn check_header(&mut self, header: &SignedHeader) {
        if self.is_vouched_for(header) {
            assert!(header.verify_from(ID, &header.signer).is_ok(), "I2: a false signature");
        } else {
            self.check_leader_signed(header);
        }
    }

    /// The judge learns the headers of the node's own slots here.
    fn check_leader_signed(&mut self, header: &SignedHeader) {
        if self.path.node_leads(header.slot) && !self.genuine.contains_key(&header.id()) {
            assert!(header.verify_from(ID, &KEYS[0].public()).is_ok(), "I2: a forgery");
            assert!(self.requested.contains(header), "I2: a signature that nobody asked for");
            self.genuine.insert(header.id(), *header);
        }
        assert_eq!(self.genuine.get(&header.id()), Some(header), "I2: a forgery");
    }

    pub fn asked_to_sign(&mut self, now: Time, header: Header) {
        assert!(self.led.contains(&header.slot), "L1: signed before it was recorded");
        assert!(now >= self.path.start(header.slot), "L1: signed early");
        let mut signed = self.requested.iter().chain(self.genuine.values().map(|it| &**it));
        let conflicts = signed.any(|other| other.conflict(&header).is_some());
        assert!(!conflicts, "L1: slot {} was signed twice", header.slot);
        self.requested.push(header);
    }

    pub fn sent(&mut self, now: Time, Transmit { to, body, .. }: &Transmit) {
        assert!(body.wire_len() <= MAX_DATAGRAM_BYTES);
        assert_ne!(*to, ValidatorIndex(0), "sent to itself: {body:?}");
        let (header, index, route) = match body {
            Body::Shred(route, shred) => (*shred.signed_header(), shred.index(), *route),
            Body::Bare(map, shred) => {
                (self.header_of(shred), shred.place().index, Route::Tree(*map))
            }
            Body::Message(bytes) => return self.sent_message(now, *to, bytes),
        };
        if route == Route::Evidence && header.slot > self.epochs_end && self.is_equivocal(&header) {
            // No leader is known, so the node takes a proof against whoever signed it (E2).
            assert!(header.verify_from(ID, &header.signer).is_ok(), "E2: a false signature");
            assert_ne!(header.signer, KEYS[0].public(), "E2: evidence against an honest leader");
        } else {
            self.check_header(&header);
        }
        assert!(
            self.path.node_leads(header.slot) || !matches!(route, Route::Head(_)),
            "only a leader names heads"
        );
        match route.wave(header.slot) {
            Some((slot, _)) if self.path.node_leads(slot) => {
                assert!(now >= self.path.start(slot), "L1: signed early");
            }
            Some((slot, map)) => {
                assert!(is_within_rule(self.path, &header), "I2: relayed a set outside the rule");
                let hop = (slot, header.number, index, map, *to);
                let as_head = self
                    .copies_as_head
                    .get(&(slot, header.number, index))
                    .filter(|_| route == Route::FIRST_WAVE);
                let allowed =
                    1 + as_head.unwrap_or(&0) + usize::from(self.sent_twice.contains(&(slot, map)));
                let copies = self.process.relayed.entry(hop).or_default();
                *copies += 1;
                assert!(*copies <= allowed, "R2: relayed twice: {hop:?}");
            }
            None => {}
        }
    }

    /// Whether the signer of `header` has also signed one that conflicts with it.
    fn is_equivocal(&self, header: &SignedHeader) -> bool {
        let mut all = self.sets.iter().map(|set| set.header());
        all.any(|other| other.signer == header.signer && other.conflict(header).is_some())
    }

    /// The header of the set that a bare shred names. This asserts that the payload is that set's.
    fn header_of(&self, shred: &BareShred) -> SignedHeader {
        let place = shred.place();
        let set = self.chain(place.set).next().expect("I2: sent a bare shred of no set");
        assert!(set.payload(place.index)[..] == shred.payload()[..], "I2: sent a false payload");
        *set.header()
    }

    fn sent_message(&mut self, now: Time, to: ValidatorIndex, bytes: &[u8]) {
        if let Ok(Message::Status(_)) = Message::parse(bytes) {
            let last = self.process.statuses_sent.insert(to, now);
            assert!(
                last.is_none_or(|at| now >= at + STATUS_PERIOD),
                "A1: statuses are sent too fast"
            );
        }
    }

    pub fn asked_to_write(&mut self, write: &Write) {
        match write {
            Write::Set(set) | Write::BulkSet(set) | Write::FinalSet(set) => {
                self.check_header(set.header());
                let coded = CodedSet::encode(set).expect("I4: stored a badly coded set");
                // Until its epoch is known, a block that the client has named may have any size.
                let is_named = self.is_vouched_for(set.header())
                    && CLUSTER.settings().coding.allows(set.header(), MAX_BLOCK_BYTES);
                let is_allowed = is_named || is_within_rule(self.path, set.header());
                assert!(is_allowed, "I2: stored a set outside the rule");
                if self.chain(set.header().id()).next().is_none() {
                    self.sets.push(coded.into());
                }
            }
            Write::Drop(dropped) => {
                let mut blocks = dropped.iter().filter_map(|entry| entry.block());
                let rooted = blocks.find(|block| self.rooted.contains(block));
                assert_eq!(rooted, None, "D2: pruned a rooted block");
            }
            _ => {}
        }
    }

    pub fn written(&mut self, write: &Write, succeeded: bool) {
        match write {
            Write::Root(path) if succeeded => self.rooted.extend(path),
            Write::Lead(slot) if succeeded => _ = self.led.insert(*slot),
            _ => {}
        }
    }

    pub fn told(&mut self, event: Event, reader: &Reader) {
        match event {
            Event::Complete { info, .. } => {
                let bytes = self.signed_bytes(info);
                match reader.read_block(info.block) {
                    Ok(read) => assert!(read == bytes, "I5: wrong bytes"),
                    Err(error) => assert!(self.damaged.contains(&info.block.slot), "I5: {error}"),
                }
                assert_eq!(self.process.completed.insert(info.block, info), None, "told twice");
            }
            Event::Rooted(block) => {
                assert!(self.rooted.contains(&block), "D2: rooted, and not on disk");
                let before = self.process.roots.insert(self.lane(block.slot), block);
                assert_eq!(self.process.completed[&block].parent, before, "D1: a jump");
            }
            Event::Pruned(block) => {
                assert!(!self.rooted.contains(&block), "D2: a rooted block was told as pruned");
                assert!(
                    self.process.roots.contains_key(&self.lane(block.slot)),
                    "D2: pruned with no root"
                );
                self.process.completed.remove(&block);
            }
            Event::Voided(block) => {
                assert!(
                    self.genuine.get(&block.id.into()).is_none_or(|last| self.is_too_long(last)),
                    "I8: voided a leader's block"
                );
                self.process.completed.remove(&block);
            }
            Event::Equivocation(proof) => {
                assert_ne!(
                    proof.signer(),
                    KEYS[0].public(),
                    "E2: a proof against an honest leader"
                );
                // The signer of a slot's rooted block stands for its leader.
                let rooted = self.rooted.iter().find(|block| block.slot == proof.slot());
                let rooted = rooted.and_then(|block| self.covered.get(&block.id.into()));
                if rooted.is_some_and(|header| header.signer == proof.signer()) {
                    assert!(proof.verify(ID, &proof.signer()).is_ok(), "E2: a false proof");
                } else {
                    proof.signed_headers().for_each(|header| self.check_leader_signed(header));
                }
            }
            _ => {}
        }
    }

    /// The bytes of a block. This asserts that the block is one unbroken chain of sets that its
    /// leader signed, or that a root covers.
    fn signed_bytes(&self, info: BlockInfo) -> Vec<u8> {
        let mut chain = self.chain(info.block.id.into()).peekable();
        let last = **chain.peek().expect("I5: nobody made this block").header();
        let mut sets = Vec::from_iter(chain.take(usize::from(last.number) + 1));
        sets.reverse();
        assert_eq!((last.block(), sets[0].header().parent()), (Some(info.block), info.parent));
        for (set, number) in sets.iter().map(|set| set.header()).zip(0..) {
            let counts = self.genuine.contains_key(&set.id()) || self.is_vouched_for(set);
            assert!(counts, "I5: a forged set");
            assert_eq!((set.slot, set.number, set.conflict(&last)), (last.slot, number, None));
        }
        let bytes = Vec::from_iter(sets.iter().flat_map(|set| set.set().data().to_vec()));
        assert_eq!(bytes.len(), info.len as usize);
        bytes
    }
}

fn is_within_rule(path: Path, header: &Header) -> bool {
    CLUSTER.settings().coding.allows(header, CLUSTER.max_block_bytes(header.slot))
        && path.lanes().allows_parent(header.slot, header.parent_slot)
}
