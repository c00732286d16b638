//! Work that reads the store, and so is done off the packet path.

use std::ops::RangeInclusive;

use kestrel_broadcast::evidence::halves;
use kestrel_broadcast::serve::{Asked, BlockSource, Reply, Ticket};
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::cluster::guests::Precedence;
use kestrel_link::io::compute::Compute;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::packet::Body;
use kestrel_link::wire::shown::Shown;
use kestrel_shred::{
    BlockId, BlockInfo, BlockRef, EquivocationProof, Half, PublicKey, Set, SetId, Shred,
    SignedHeader, Slot, Witness,
};

use crate::equivocation::Accusation;
use crate::equivocation::comparison::{Comparison, SlotEvidence};
use crate::equivocation::leaders::StoredLeader;
use crate::io::storage::StoreReader;

/// The most slots in one [`Found::WitnessedLeaders`]. Each may need a note, and blocks wait in the same queue.
const WITNESSED_PER_QUERY: usize = 16;

/// A question for the store.
#[derive(Debug)]
pub struct Query(Question);

#[derive(Debug)]
enum Question {
    Asked(Asked),
    /// There is no ticket if the node asks for itself.
    Evidence(Option<Ticket>, Lookup),
}

#[derive(Debug)]
pub enum Lookup {
    Proof(Slot, PublicKey),
    /// Whether this half, whose signatures are unchecked, conflicts with a stored version (E1).
    Conflict(Half),
    /// Who led the slot of a peer's shred, whose comparison takes too long.
    Overdue(ValidatorIndex, Shred),
    /// This node's half of a proof, if a stored version conflicts with one of these headers of the slot (E4).
    Shown(Slot, Vec<SignedHeader>),
    /// Who led the slot of this proof, which a peer has sent (E2).
    Leader(EquivocationProof),
    /// Who led these slots, whose proofs a start has found.
    Leaders(Vec<Slot>),
    /// Which of those proofs are weak.
    Weak(Vec<Accusation>),
    /// Who led the latest few slots up to this one that have a witness, the latest first.
    WitnessedLeaders(Slot),
    /// A stored proof that was told as unconfirmed, and who led its slot.
    Review(Slot, PublicKey),
    /// How the stored versions of a slot and these witnesses of it compare with each other (E1).
    Versions(Slot, Vec<Witness>),
    /// The same for the stored versions alone. It may wait for the archive, so no other comparison waits for it.
    Archived(Slot),
    /// The latest slot up to this one that has a witness (E4).
    LastWitnessed(Slot),
    /// The highest header of any stored version of this block's slot, other than this block (E4).
    Rival(BlockRef),
    /// Where the rooted chains begin (D11).
    Starts,
}

/// What a [`Query`] found.
#[derive(Debug)]
pub struct Answer {
    /// That of a [`Lookup`] for a peer.
    pub ticket: Option<Ticket>,
    pub found: Found,
}

#[derive(Debug)]
pub enum Found {
    Served(Reply),
    Reply(Vec<Body>),
    /// A proof whose signatures are still unchecked, and what the store knows of its slot's leader.
    Proof(EquivocationProof, StoredLeader),
    /// The same for one whose first half is the store's, and whose second is the peer's.
    Conflict(EquivocationProof, StoredLeader),
    /// The same for a half that the store lacks, and that conflicts with nothing that it could read.
    NoConflict(Half, StoredLeader),
    /// The store has the header of the half that has a shred of this set.
    Stored(SetId),
    Overdue(ValidatorIndex, Shred, StoredLeader),
    Leaders(Vec<(Slot, StoredLeader)>),
    WitnessedLeaders(Vec<(Slot, StoredLeader)>),
    Weak(Vec<Accusation>),
    Review(Option<(EquivocationProof, StoredLeader)>),
    Versions(Comparison),
    LastWitnessed(Option<Slot>),
    Starts(Vec<BlockInfo>),
}

impl From<Asked> for Query {
    fn from(asked: Asked) -> Self {
        Self(Question::Asked(asked))
    }
}

impl Query {
    /// A query that the node makes for itself, so that its answer goes to no peer.
    pub fn own(lookup: Lookup) -> Self {
        Self(Question::Evidence(None, lookup))
    }

    pub fn for_peer(ticket: Ticket, lookup: Lookup) -> Self {
        Self(Question::Evidence(Some(ticket), lookup))
    }

    fn ticket(&self) -> Option<&Ticket> {
        match &self.0 {
            Question::Asked(asked) => Some(&asked.ticket),
            Question::Evidence(ticket, _) => ticket.as_ref(),
        }
    }

    /// The peer for which the query is made.
    pub fn peer(&self) -> ValidatorIndex {
        self.ticket().map_or(ValidatorIndex(u32::MAX), |ticket| ticket.peer)
    }

    /// That of the peer for which the query is made.
    pub fn precedence(&self) -> Precedence {
        self.ticket().map_or(Precedence::Member, |ticket| ticket.precedence)
    }

    /// The slot whose blocks the query reads first; `None` if it has no use for an archived block.
    pub fn block_slot(&self) -> Option<Slot> {
        let lookup = match &self.0 {
            Question::Asked(asked) => return (!asked.is_guess()).then_some(asked.slot),
            Question::Evidence(_, lookup) => lookup,
        };
        match lookup {
            Lookup::Shown(slot, _) | Lookup::Archived(slot) => Some(*slot),
            Lookup::Conflict(half) => Some(half.header().slot),
            Lookup::Rival(block) => Some(block.slot),
            Lookup::Proof(..)
            | Lookup::Leader(_)
            | Lookup::Leaders(_)
            | Lookup::WitnessedLeaders(_)
            | Lookup::Overdue(..)
            | Lookup::Weak(_)
            | Lookup::Review(..)
            | Lookup::Versions(..)
            | Lookup::Starts
            | Lookup::LastWitnessed(_) => None,
        }
    }

    /// The set whose shreds a peer asks for, if it does. The answer reads nothing else.
    pub fn asked_set(&self) -> Option<(Slot, SetId)> {
        let Question::Asked(asked) = &self.0 else { return None };
        Some((asked.slot, asked.set()?))
    }

    /// The latest of the slots whose headers a peer asks for, if it does. They are at most 64.
    pub fn asked_headers(&self) -> Option<RangeInclusive<Slot>> {
        let Question::Asked(asked) = &self.0 else { return None };
        asked.header_slots()
    }

    /// Answers from a `store` that lacks the archived blocks, since the archive is busy. If that refuses
    /// a request for shreds, they are not charged to the budgets.
    pub fn put_off(self, store: &mut dyn StoreReader, compute: &dyn Compute) -> Answer {
        match self.0 {
            Question::Asked(asked) if asked.set().is_some() => {
                Answer { ticket: None, found: Found::Served(asked.put_off()) }
            }
            _ => self.answer(store, compute),
        }
    }

    /// Looks up the answer. For a peer it reads and codes at most one set, or reads the headers
    /// of at most 64 slots. For this node as leader it may read and code one block.
    pub fn answer(self, store: &mut dyn StoreReader, compute: &dyn Compute) -> Answer {
        let (ticket, found) = match self.0 {
            Question::Asked(asked) => (None, Found::Served(asked.answer(store, compute))),
            Question::Evidence(ticket, lookup) => (ticket, lookup.find(store, compute)),
        };
        Answer { ticket, found }
    }
}

impl Lookup {
    fn find(self, store: &mut dyn StoreReader, compute: &dyn Compute) -> Found {
        match self {
            Lookup::Proof(slot, signer) => Found::Reply(
                store.proof_against(slot, signer).iter().flat_map(halves::proof_packets).collect(),
            ),
            Lookup::Shown(slot, headers) => {
                let mut evidence = SlotEvidence::read(store, compute, slot, Vec::new());
                let half = headers.iter().find_map(|header| evidence.half_against(header));
                Found::Reply(half.into_iter().flat_map(halves::packets).collect())
            }
            Lookup::Conflict(half) => {
                let slot = half.header().slot;
                let mut evidence = SlotEvidence::read(store, compute, slot, Vec::new());
                let (own, is_stored) =
                    (evidence.half_against(half.header()), evidence.has(half.header()));
                let leader = StoredLeader::read(store, slot);
                match own.and_then(|own| EquivocationProof::from_halves(own, half.clone())) {
                    Some(proof) => Found::Conflict(proof, leader),
                    None if is_stored => Found::Stored(half.shred().signed_header().id()),
                    None => Found::NoConflict(half, leader),
                }
            }
            Lookup::Overdue(from, shred) => {
                let leader = StoredLeader::read(store, shred.signed_header().slot);
                Found::Overdue(from, shred, leader)
            }
            Lookup::Leader(proof) => {
                let leader = StoredLeader::read(store, proof.slot());
                Found::Proof(proof, leader)
            }
            Lookup::Leaders(slots) => Found::Leaders(
                slots.into_iter().map(|it| (it, StoredLeader::read(store, it))).collect(),
            ),
            Lookup::WitnessedLeaders(until) => {
                let (mut leaders, mut until) = (Vec::new(), Some(until));
                while leaders.len() < WITNESSED_PER_QUERY
                    && let Some(slot) = until.and_then(|it| store.last_witnessed(it))
                {
                    leaders.push((slot, StoredLeader::read(store, slot)));
                    until = slot.0.checked_sub(1).map(Slot);
                }
                Found::WitnessedLeaders(leaders)
            }
            Lookup::Weak(mut proofs) => {
                proofs.retain(|&(slot, key)| {
                    store.proof_against(slot, key).is_some_and(|it| it.is_weak())
                });
                Found::Weak(proofs)
            }
            Lookup::Review(slot, signer) => {
                let proof = store.proof_against(slot, signer);
                Found::Review(proof.map(|it| (it, StoredLeader::read(store, slot))))
            }
            Lookup::Versions(slot, in_memory) => {
                Found::Versions(SlotEvidence::read(store, compute, slot, in_memory).compare())
            }
            Lookup::Archived(slot) => {
                let comparison = SlotEvidence::read(store, compute, slot, Vec::new()).compare();
                Found::Versions(Comparison { is_with_archive: true, ..comparison })
            }
            Lookup::LastWitnessed(until) => Found::LastWitnessed(store.last_witnessed(until)),
            Lookup::Starts => Found::Starts(store.starts()),
            Lookup::Rival(block) => {
                let run_ends =
                    SlotEvidence::read(store, compute, block.slot, Vec::new()).compare().run_ends;
                let rival = run_ends.into_iter().find(|header| header.block() != Some(block));
                Found::Reply(Vec::from_iter(
                    rival.map(|it| Message::Shown(Shown::Headers(vec![it])).encode()),
                ))
            }
        }
    }
}

impl BlockSource for dyn StoreReader + '_ {
    fn set(&mut self, slot: Slot, id: SetId) -> Option<Set> {
        StoreReader::set(self, slot, id)
    }

    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader> {
        StoreReader::header(self, slot, id)
    }

    fn blocks(&mut self, slot: Slot) -> Vec<BlockId> {
        StoreReader::blocks(self, slot)
    }

    fn has_forgotten(&mut self, slot: Slot) -> bool {
        self.is_forgotten(slot)
    }
}
