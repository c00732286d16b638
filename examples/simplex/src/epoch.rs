//! The ledger's validator sets, and its rule for handing over from one to the next.
//!
//! Simplex has a fixed set, so each epoch has an engine of its own, whose views count from 1. An
//! epoch's *last block* is the first of its chain that is in the closing view or a later one. Leaders
//! propose that block again until it is final, and the next epoch then builds on it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::ops::RangeInclusive;
use std::sync::Arc;

use commonware_consensus::simplex::elector::{Config as _, Elector, RoundRobin, RoundRobinElector};
use commonware_consensus::types::{self, Round, View};
use commonware_cryptography::{Sha256, Signer, ed25519, sha256::Digest};
use commonware_utils::ordered::Set;
use kestrel_node::Slot;

use crate::validator::{NAMESPACE, Scheme, voting_key};
use crate::{Settings, VALIDATORS};

/// What the first block builds on.
pub const GENESIS: Digest = Digest([0; 32]);
/// The first epoch's closing view, if the validator set is to change.
const CLOSING_VIEW: u64 = 100;
/// A slot's high bits are its epoch's number, and these low bits are its view.
const VIEW_BITS: u32 = 32;

/// The slots of all the views that an epoch can have, however soon it closes.
pub fn slots_of(number: u64) -> RangeInclusive<Slot> {
    Slot(number << VIEW_BITS)..=Slot(((number + 1) << VIEW_BITS) - 1)
}

#[derive(Clone)]
pub struct Epoch {
    pub number: u64,
    /// The last block of the epoch before.
    pub base: Digest,
    closing_slot: Option<u64>,
    elector: RoundRobinElector<Scheme>,
    /// The members, in the order of the engine's participants.
    ranked: Arc<[u16]>,
}

impl Epoch {
    pub fn first(settings: &Settings) -> Self {
        Self::new(0, GENESIS, settings.changes.then_some(CLOSING_VIEW))
    }

    /// The second epoch, in which validator 4 has replaced validator 0, and which never ends.
    pub fn second(base: Digest) -> Self {
        Self::new(1, base, None)
    }

    fn new(number: u64, base: Digest, closing_slot: Option<u64>) -> Self {
        let keyed = members(number).map(|index| (voting_key(index).public_key(), index));
        let ranked = BTreeMap::from_iter(keyed).into_values().collect();
        let elector = elector().build(&participants(number));
        Self { number, base, closing_slot, elector, ranked }
    }

    pub fn slot(&self, view: View) -> u64 {
        self.number << VIEW_BITS | view.get()
    }

    /// Whether a block of this slot is the epoch's last.
    pub fn ends_with(&self, slot: u64) -> bool {
        self.closing_slot.is_some_and(|closing| slot >= closing)
    }

    /// The validator that leads one of this epoch's slots.
    pub fn leader(&self, slot: u64) -> u16 {
        let round = Round::new(types::Epoch::new(self.number), View::new(slot % (1 << VIEW_BITS)));
        self.ranked[usize::from(self.elector.elect(round, ()))]
    }
}

pub fn members(epoch: u64) -> Range<u16> {
    epoch as u16..epoch as u16 + VALIDATORS
}

pub fn participants(epoch: u64) -> Set<ed25519::PublicKey> {
    Set::from_iter_dedup(members(epoch).map(|index| voting_key(index).public_key()))
}

/// The engine's order of leaders. Kestrel learns each leader only when the slot is opened.
pub fn elector() -> RoundRobin<Sha256> {
    RoundRobin::shuffled(NAMESPACE)
}
