//! The shreds of one set, until there are enough to rebuild it.
//!
//! Whole shreds are verified before they get here. Bare shreds cannot be, but rebuilding checks
//! every payload against the signed Merkle root (I4). So normally nothing at all is spent on a bare
//! shred: it is kept as it came, without even checking its MAC. If the set then fails its check,
//! there are two further steps (I7):
//!
//! 1. The bare shreds are handed back to be *vetted*: each must have a good MAC from its parent in
//!    the tree. That removes forgeries, and leaves each relay only its own share of the indices.
//! 2. If the set still fails, some relay has garbled its shreds. The set then collects spare shreds
//!    until the garbled ones can be located, and the relays that sent those are named.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::compute::Compute;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::wire::packet::{KeyPrefix, Packet, UnhashedBarePacket};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::{
    BadCode, CodedSet, Payload, Place, SignedHeader, Slab, Unhashed, UnhashedBare, VerifiedHeader,
    VerifiedShred, prefetch,
};

use crate::seam::Holding;
use crate::slabs::{Lease, Slabs};

/// What a shred did for its set.
pub(crate) enum InsertOutcome {
    /// The set had no use for it.
    Spare,
    /// It counts, and more are needed.
    New,
    /// The set has passed its check. The list has those who were found to have sent garbled shreds.
    Rebuilt(Arc<CodedSet>, Vec<ValidatorIndex>),
    /// The verified shreds alone are enough, and they show that the set is badly coded.
    Invalid(Box<SignedHeader>),
    /// The set failed its check. Its unverified answers are dropped. These packets have been taken out of it, and must be vetted.
    Recheck(Vec<Packet>),
    /// The set failed its check although every bare shred was vetted, and has begun a search.
    Garbled,
}

impl InsertOutcome {
    /// Whether the set has taken the shred.
    pub(crate) fn is_useful(&self) -> bool {
        !matches!(self, Self::Spare)
    }
}

/// A bare shred, with what is needed to vet it later.
struct HeldBare {
    sender: KeyPrefix,
    tag: u64,
    map: RelayMapId,
    index: u8,
    /// The parent whose MAC is on it, once it has been vetted.
    vetted_from: Option<ValidatorIndex>,
    /// `None` if it is in its row of the set's slab.
    payload: Option<Bytes>,
}

impl HeldBare {
    fn is_vetted(&self) -> bool {
        self.vetted_from.is_some()
    }

    fn own_payload(&self) -> Option<&Payload> {
        self.payload.as_ref().map(|bytes| bytes.first_chunk().expect("it is a whole payload"))
    }

    fn payload<'a>(&'a self, slab: &'a Option<(Slab, Lease)>) -> &'a Payload {
        let in_slab = || slab.as_ref().map(|(slab, _)| slab.row(self.index));
        self.own_payload().or_else(in_slab).expect("a payload is in one place or the other")
    }

    fn to_packet(&self, header: &VerifiedHeader, slab: &Option<(Slab, Lease)>) -> Packet {
        let Self { sender, tag, map, index, .. } = *self;
        let place = Place { slot: header.slot, number: header.number, set: header.id(), index };
        let shred = UnhashedBare { place, payload: self.payload(slab) };
        UnhashedBarePacket { sender, tag, map, shred, shared_payload: self.payload.as_ref() }
            .to_packet()
    }
}

/// It takes this many spare shreds to locate one garbled shred.
const SPARE_SHREDS_PER_ERROR: usize = 2;

/// The search for garbled shreds. Each try costs about as much as rebuilding the set, so the tries
/// are made further and further apart.
struct Search {
    shreds_since_failure: usize,
    next_try: usize,
    /// After each try, the search waits until the shreds since the failure have grown by this factor.
    growth: f32,
}

impl Search {
    const QUICK: Self =
        Self { shreds_since_failure: 0, next_try: SPARE_SHREDS_PER_ERROR, growth: 4.0 / 3.0 };
    /// Its first try finds a relay that garbles only a few shreds of a set. Busier garblers are in every set,
    /// and so the quick searches find them.
    const SLOW: Self =
        Self { shreds_since_failure: 0, next_try: 8 * SPARE_SHREDS_PER_ERROR, growth: 8.0 };

    /// Counts one more shred, and returns whether it is time for another try.
    fn advance(&mut self) -> bool {
        self.shreds_since_failure += 1;
        let is_due = self.shreds_since_failure >= self.next_try;
        if is_due {
            let grown = (self.shreds_since_failure as f32 * self.growth) as usize;
            self.next_try = grown.max(self.shreds_since_failure + SPARE_SHREDS_PER_ERROR);
        }
        is_due
    }
}

/// Holds at most one shred for each index.
#[derive(Default)]
pub(crate) struct PartialSet {
    /// The indices of the shreds of all three kinds.
    held: ShredBitmap,
    verified_indices: ShredBitmap,
    verified: Vec<VerifiedShred>,
    bare: Vec<HeldBare>,
    /// The indices of the answers that are in the slab, and of which nothing else is kept.
    rows: ShredBitmap,
    /// The payloads of unvetted shreds go here straight from the socket, and the set is rebuilt around them.
    /// A set that has failed its check has no slab.
    slab: Option<(Slab, Lease)>,
    /// Whether the set has ever failed its check. From then on it takes no unvetted shred.
    has_failed: bool,
    /// It is present once the set has failed its check although every bare shred was vetted.
    search: Option<Search>,
}

impl PartialSet {
    /// How many shreds it holds.
    fn len(&self) -> usize {
        self.verified.len() + self.bare.len() + self.rows.count()
    }

    pub(crate) fn holding(&self) -> Holding {
        let usable = if self.search.is_some() { self.verified_indices } else { self.held };
        Holding { usable, shreds: self.len() }
    }

    /// Drops the vetted shreds of these senders. If there were any, the set may be sound again, so another
    /// try is due. Returns whether it still holds the `needed` shreds for that. It then goes on searching
    /// until the try, so that repair has something to ask for.
    pub(crate) fn purge(&mut self, garblers: &[ValidatorIndex], needed: usize) -> bool {
        let held = self.bare.len();
        self.bare.retain(|bare| bare.vetted_from.is_none_or(|from| !garblers.contains(&from)));
        if self.bare.len() < held {
            self.recount();
            let search = self.search.take().filter(|_| self.held.count() >= needed);
            self.search = search.map(|it| Search { shreds_since_failure: 0, next_try: 0, ..it });
        }
        self.bare.len() < held && self.held.count() >= needed
    }

    fn recount(&mut self) {
        self.held = self.verified_indices;
        self.held.add_all(&self.rows);
        self.bare.iter().for_each(|bare| _ = self.held.insert(bare.index));
    }

    /// Has the search that has just begun make only a few tries.
    pub(crate) fn search_slowly(&mut self) {
        self.search = Some(Search::SLOW);
    }

    /// Whether the set has a verified shred at `index`.
    pub(crate) fn has_verified(&self, index: u8) -> bool {
        self.verified_indices.contains(index)
    }

    /// The shreds that may be served to peers.
    pub(crate) fn verified(&self) -> &[VerifiedShred] {
        &self.verified
    }

    /// Adds a whole shred, in place of any bare one at its index.
    pub(crate) fn insert_verified(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        header: &VerifiedHeader,
        shred: VerifiedShred,
    ) -> InsertOutcome {
        if !self.verified_indices.insert(shred.index()) {
            return InsertOutcome::Spare;
        }
        if !self.held.insert(shred.index()) {
            self.bare.retain(|bare| bare.index != shred.index());
            self.rows.remove(shred.index());
        }
        self.verified.push(shred);
        self.rebuild_if_enough(env, out, header)
    }

    /// Whether a bare shred can be dealt with before it is vetted. One that differs from another
    /// unvetted shred cannot, or a forgery that came first would keep the genuine shred out. That is
    /// so even if only the envelopes differ, since vetting would drop the forgery, payload and all.
    pub(crate) fn can_defer(&self, packet: &UnhashedBarePacket) -> bool {
        let (index, payload) = (packet.shred.place.index, packet.shred.payload);
        let is_copy = |bare: &HeldBare| {
            (bare.sender, bare.tag, bare.map) == (packet.sender, packet.tag, packet.map)
                && bare.payload(&self.slab) == payload
        };
        let contradicts =
            |bare: &HeldBare| bare.index == index && !bare.is_vetted() && !is_copy(bare);
        let is_disputed = self.held.contains(index) && self.bare.iter().any(contradicts);
        !self.has_failed && !is_disputed
    }

    /// Begins to fetch the memory for a bare shred at `index`, which must be one of the shape's.
    pub(crate) fn prefetch(&mut self, index: u8) {
        if let Some((slab, _)) = self.slab.as_ref().filter(|_| !self.held.contains(index)) {
            prefetch(slab.row(index));
            self.bare.spare_capacity_mut().first().into_iter().for_each(prefetch);
        }
    }

    /// Adds a bare shred. A vetted one takes the place of an unvetted one.
    pub(crate) fn insert_bare(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        slabs: &Slabs,
        header: &VerifiedHeader,
        packet: &UnhashedBarePacket,
        vetted_from: Option<ValidatorIndex>,
    ) -> InsertOutcome {
        let (index, is_vetted) = (packet.shred.place.index, vetted_from.is_some());
        assert!(packet.shred.place.set == header.id(), "versions are never combined");
        assert!(usize::from(index) < header.shape.total());
        if !self.held.insert(index) {
            let is_weaker = |bare: &HeldBare| bare.index == index && is_vetted && !bare.is_vetted();
            let Some(weaker) = self.bare.iter().position(is_weaker) else {
                return InsertOutcome::Spare;
            };
            self.bare.swap_remove(weaker);
        }
        if self.bare.is_empty() {
            self.bare.reserve_exact(header.shape.data());
        }
        let payload = if packet.shared_payload.is_some() {
            packet.shared_payload.cloned()
        } else if let Some(slab) = self.slab_from(slabs, header).filter(|_| !is_vetted) {
            slab.row_mut(index).copy_from_slice(packet.shred.payload);
            None
        } else {
            Some(Bytes::copy_from_slice(packet.shred.payload))
        };
        let UnhashedBarePacket { sender, tag, map, .. } = *packet;
        self.bare.push(HeldBare { sender, tag, map, index, vetted_from, payload });
        self.rebuild_if_enough(env, out, header)
    }

    /// Copies an answer's payload to its row, and returns whether that was free.
    pub(crate) fn put_row(
        &mut self,
        slabs: &Slabs,
        header: &VerifiedHeader,
        shred: &Unhashed,
    ) -> bool {
        let (.., index) = shred.place();
        let is_free = !self.held.contains(index);
        let Some(slab) = is_free.then(|| self.slab_from(slabs, header)).flatten() else {
            return false;
        };
        *slab.row_mut(index) = *shred.payload();
        self.held.insert(index) && self.rows.insert(index)
    }

    fn slab_from(&mut self, slabs: &Slabs, header: &VerifiedHeader) -> Option<&mut Slab> {
        if self.slab.is_none() && !self.has_failed {
            self.slab = slabs.take(header.shape);
        }
        self.slab.as_mut().map(|(slab, _)| slab)
    }

    /// Rebuilds the set, if it has enough shreds and a try is due.
    pub(crate) fn rebuild_if_enough(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        header: &VerifiedHeader,
    ) -> InsertOutcome {
        let needed = header.shape.data();
        if self.len() < needed {
            return InsertOutcome::New;
        }
        let is_verified = self.verified.len() == needed;
        if !is_verified && self.search.as_mut().is_some_and(|search| !search.advance()) {
            return InsertOutcome::New;
        }
        let secret = if is_verified { 0 } else { out.rng().u64(..) };
        out.count_many(
            Counter::GarbledShredSearches,
            (self.search.is_some() && !is_verified).into(),
        );
        match self.decode(&*env.compute, header, secret) {
            Ok(coded) => self.rebuilt(coded),
            Err(BadCode) => self.failed(out, header),
        }
    }

    fn decode(
        &mut self,
        compute: &dyn Compute,
        header: &VerifiedHeader,
        secret: u64,
    ) -> Result<Arc<CodedSet>, BadCode> {
        if self.verified.len() == header.shape.data() {
            return compute.rebuild(header, &self.verified);
        }
        let verified = self.verified.iter().map(|shred| (shred.index(), shred.payload()));
        let bare = self.bare.iter().filter_map(|bare| Some((bare.index, bare.own_payload()?)));
        let outside_slab = verified.chain(bare);
        let Some((mut slab, lease)) = self.slab.take() else {
            return compute.rebuild_unverified(header, &Vec::from_iter(outside_slab), secret);
        };
        outside_slab.for_each(|(index, payload)| slab.row_mut(index).copy_from_slice(payload));
        compute.rebuild_in_place(header, slab, self.held).map_err(|slab| {
            self.slab = Some((slab, lease));
            BadCode
        })
    }

    fn rebuilt(&self, coded: Arc<CodedSet>) -> InsertOutcome {
        let is_garbled = |bare: &&HeldBare| bare.payload(&self.slab) != coded.payload(bare.index);
        let examined = self.bare.iter().filter(|_| self.search.is_some());
        let garblers = examined.filter(is_garbled).filter_map(|bare| bare.vetted_from).collect();
        InsertOutcome::Rebuilt(coded, garblers)
    }

    fn failed(&mut self, out: &mut dyn Port, header: &VerifiedHeader) -> InsertOutcome {
        if self.verified.len() == header.shape.data() {
            return InsertOutcome::Invalid(Box::new(**header));
        }
        self.has_failed = true;
        let slab = self.slab.take();
        let unvetted = Vec::from_iter(self.bare.extract_if(.., |bare| !bare.is_vetted()));
        if unvetted.is_empty() && self.rows.count() == 0 {
            if self.search.is_some() {
                return InsertOutcome::New;
            }
            out.count(Counter::GarbledSets);
            self.search = Some(Search::QUICK);
            return InsertOutcome::Garbled;
        }
        out.count(Counter::SetsRechecked);
        self.rows = ShredBitmap::default();
        self.recount();
        InsertOutcome::Recheck(unvetted.iter().map(|bare| bare.to_packet(header, &slab)).collect())
    }
}
