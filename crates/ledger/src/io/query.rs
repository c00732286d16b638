//! Work that reads the store, and so is done off the packet path.

use std::ops::RangeInclusive;

use kestrel_broadcast::fetch::HEADERS_PER_ANSWER;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::guests::Precedence;
use kestrel_link::io::compute::Compute;
use kestrel_link::wire::message::{HEADERS_PER_MESSAGE, Message};
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::shown::Shown;
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::{
    BlockRef, EquivocationProof, Half, Header, PublicKey, SetId, Shred, SignedHeader, Slot, Witness,
};

use crate::equivocation::comparison::{Comparison, SlotEvidence};
use crate::equivocation::halves;
use crate::equivocation::leaders::StoredLeader;
use crate::io::storage::StoreReader;

/// A question for the store.
#[derive(Debug)]
pub struct Query {
    pub peer: ValidatorIndex,
    pub precedence: Precedence,
    pub lookup: Lookup,
}

#[derive(Debug)]
pub enum Lookup {
    Shreds {
        nonce: Nonce,
        slot: Slot,
        set: SetId,
        held: ShredBitmap,
        count: u8,
    },
    Headers {
        nonce: Nonce,
        slot: Slot,
        set: SetId,
        oldest: Slot,
        /// The most slots to read headers from; at least 1.
        slots: usize,
    },
    Tail {
        nonce: Nonce,
        slot: Slot,
    },
    Proof(Slot, PublicKey),
    /// Whether this half, whose signatures are unchecked, conflicts with a stored version (E1).
    Conflict(Half),
    /// This node's half of a proof, if a stored version conflicts with one of these headers of the slot (E4).
    Shown(Slot, Vec<SignedHeader>),
    /// Who led the slot of this proof, which a peer has sent (E2).
    Leader(EquivocationProof),
    /// Who led these slots, whose proofs a start has found.
    Leaders(Vec<Slot>),
    /// A stored proof that was told as unconfirmed, and who led its slot.
    Review(Slot, PublicKey),
    /// How the stored versions of a slot and these witnesses of it compare with each other (E1).
    Versions(Slot, Vec<Witness>),
    /// The latest slot up to this one that has a witness (E4).
    LastWitnessed(Slot),
    /// The highest header of any stored version of this block's slot, other than this block (E4).
    Rival(BlockRef),
}

impl Lookup {
    /// The most slots that the lookup reads from, beyond the first. Each slot is a file of its own.
    pub fn extra_reads(&self) -> usize {
        match self {
            Self::Headers { slots, .. } => slots - 1,
            _ => 0,
        }
    }
}

/// What a [`Query`] found.
#[derive(Debug)]
pub struct Answer {
    pub peer: ValidatorIndex,
    pub found: Found,
    /// The [`Lookup::extra_reads`] of its query.
    pub extra_reads: usize,
    /// How many shreds were asked for, if the query was [put off](Query::put_off).
    pub put_off: Option<u8>,
}

#[derive(Debug)]
pub enum Found {
    Reply(Vec<Body>),
    /// A proof whose signatures are still unchecked, and what the store knows of its slot's leader.
    Proof(Option<(EquivocationProof, StoredLeader)>),
    Leaders(Vec<(Slot, StoredLeader)>),
    Review(Option<(EquivocationProof, StoredLeader)>),
    Versions(Comparison),
    LastWitnessed(Option<Slot>),
}

impl Query {
    /// A query that the node makes for itself, so that its answer goes to no peer.
    pub fn own(lookup: Lookup) -> Self {
        Self { peer: ValidatorIndex(u32::MAX), precedence: Precedence::Member, lookup }
    }

    /// The peer for which the query is made.
    pub fn peer(&self) -> ValidatorIndex {
        self.peer
    }

    /// That of the peer for which the query is made.
    pub fn precedence(&self) -> Precedence {
        self.precedence
    }

    /// The slot whose blocks the query reads first; `None` if it has no use for an archived block.
    pub fn block_slot(&self) -> Option<Slot> {
        match &self.lookup {
            Lookup::Shreds { slot, .. }
            | Lookup::Headers { slot, .. }
            | Lookup::Tail { slot, .. } => Some(*slot),
            Lookup::Shown(slot, _) => Some(*slot),
            Lookup::Conflict(half) => Some(half.header().slot),
            Lookup::Rival(block) => Some(block.slot),
            Lookup::Proof(..)
            | Lookup::Leader(_)
            | Lookup::Leaders(_)
            | Lookup::Review(..)
            | Lookup::Versions(..)
            | Lookup::LastWitnessed(_) => None,
        }
    }

    /// The set whose shreds a peer asks for, if it does. The answer reads nothing else.
    pub fn asked_set(&self) -> Option<(Slot, SetId)> {
        let Lookup::Shreds { slot, set, .. } = self.lookup else { return None };
        Some((slot, set))
    }

    /// The latest of the slots whose headers a peer asks for, if it does. They are at most 64.
    pub fn asked_headers(&self) -> Option<RangeInclusive<Slot>> {
        let Lookup::Headers { slot, oldest, .. } = self.lookup else { return None };
        Some(Slot(slot.0.saturating_sub(63)).max(oldest.min(slot))..=slot)
    }

    /// Answers from a `store` that lacks the archived blocks, since the archive is busy. If that refuses
    /// a request for shreds, they are not charged to the budgets.
    pub fn put_off(self, store: &mut dyn StoreReader, compute: &dyn Compute) -> Answer {
        match self.lookup {
            Lookup::Shreds { nonce, count, .. } => {
                let found = Found::Reply(vec![Message::Nothing(nonce).encode()]);
                Answer { peer: self.peer, found, extra_reads: 0, put_off: Some(count) }
            }
            _ => self.answer(store, compute),
        }
    }

    /// Looks up the answer. For a peer it reads and codes at most one set, or reads the headers
    /// of at most 64 slots. For this node as leader it may read and code one block.
    pub fn answer(self, store: &mut dyn StoreReader, compute: &dyn Compute) -> Answer {
        let mut reader = Reader { store, compute };
        let reply = |nonce, bodies: Vec<Body>| {
            let nothing = bodies.is_empty().then(|| Message::Nothing(nonce).encode());
            Found::Reply(bodies.into_iter().chain(nothing).collect())
        };
        let repair = |shreds: Vec<Shred>| {
            shreds.into_iter().map(|shred| Body::Shred(Route::Repair, shred)).collect()
        };
        let extra_reads = self.lookup.extra_reads();
        let found = match self.lookup {
            Lookup::Shreds { nonce, slot, set, held, count } => {
                reply(nonce, repair(reader.shreds(slot, set, held, count)))
            }
            Lookup::Tail { nonce, slot } => {
                let last = reader.store.blocks(slot).first().copied();
                let shred = last.and_then(|id| reader.any_shred(slot, id.into()));
                reply(nonce, repair(Vec::from_iter(shred)))
            }
            Lookup::Headers { nonce, slot, set, oldest, slots } => {
                let chain = reader.chain(slot, set, oldest, slots).take(HEADERS_PER_ANSWER);
                let headers: Vec<Header> = chain.map(|header| *header).collect();
                let parts = headers.chunks(HEADERS_PER_MESSAGE);
                reply(
                    nonce,
                    parts.map(|part| Message::Headers(nonce, part.into()).encode()).collect(),
                )
            }
            Lookup::Proof(slot, signer) => Found::Reply(
                reader
                    .store
                    .proof_against(slot, signer)
                    .iter()
                    .flat_map(halves::proof_packets)
                    .collect(),
            ),
            Lookup::Shown(slot, headers) => {
                let mut evidence = reader.evidence(slot, Vec::new());
                let half = headers.iter().find_map(|header| evidence.half_against(header));
                Found::Reply(half.into_iter().flat_map(halves::packets).collect())
            }
            Lookup::Conflict(half) => {
                let slot = half.header().slot;
                let own = reader.evidence(slot, Vec::new()).half_against(half.header());
                let proof = own.and_then(|own| EquivocationProof::from_halves(own, half));
                Found::Proof(proof.map(|it| (it, StoredLeader::read(reader.store, slot))))
            }
            Lookup::Leader(proof) => {
                let leader = StoredLeader::read(reader.store, proof.slot());
                Found::Proof(Some((proof, leader)))
            }
            Lookup::Leaders(slots) => Found::Leaders(
                slots.into_iter().map(|it| (it, StoredLeader::read(reader.store, it))).collect(),
            ),
            Lookup::Review(slot, signer) => {
                let proof = reader.store.proof_against(slot, signer);
                Found::Review(proof.map(|it| (it, StoredLeader::read(reader.store, slot))))
            }
            Lookup::Versions(slot, in_memory) => {
                Found::Versions(reader.evidence(slot, in_memory).compare())
            }
            Lookup::LastWitnessed(until) => {
                Found::LastWitnessed(reader.store.last_witnessed(until))
            }
            Lookup::Rival(block) => {
                let run_ends = reader.evidence(block.slot, Vec::new()).compare().run_ends;
                let rival = run_ends.into_iter().find(|header| header.block() != Some(block));
                Found::Reply(Vec::from_iter(
                    rival.map(|it| Message::Shown(Shown::Headers(vec![it])).encode()),
                ))
            }
        };
        Answer { peer: self.peer, found, extra_reads, put_off: None }
    }
}

struct Reader<'a> {
    store: &'a mut dyn StoreReader,
    compute: &'a dyn Compute,
}

impl Reader<'_> {
    fn shreds(&mut self, slot: Slot, set: SetId, held: ShredBitmap, count: u8) -> Vec<Shred> {
        // Coding checks the data against the signed Merkle root, so damage is never served (D3).
        let coded = self.store.set(slot, set).and_then(|set| self.compute.encode(&set).ok());
        let Some(coded) = coded else { return Vec::new() };
        let lacking = coded.header().shape.indices().filter(|&index| !held.contains(index));
        lacking.take(count.into()).map(|index| coded.shred(index).into()).collect()
    }

    fn evidence(&mut self, slot: Slot, in_memory: Vec<Witness>) -> SlotEvidence<'_> {
        SlotEvidence::read(self.store, self.compute, slot, in_memory)
    }

    fn any_shred(&mut self, slot: Slot, set: SetId) -> Option<Shred> {
        self.shreds(slot, set, ShredBitmap::default(), 1).pop()
    }

    /// The stored headers from `set` backwards, out of at most `slots` slots.
    fn chain(
        &mut self,
        slot: Slot,
        set: SetId,
        oldest: Slot,
        mut slots: usize,
    ) -> impl Iterator<Item = SignedHeader> {
        std::iter::successors(self.store.header(slot, set), move |header| {
            let (slot, set) = header.predecessor().filter(|&(slot, _)| slot >= oldest)?;
            slots -= usize::from(slot != header.slot);
            if slots == 0 { None } else { self.store.header(slot, set) }
        })
    }
}
