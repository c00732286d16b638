//! A validator set as the client gives it.

use kestrel_shred::{PublicKey, Slot};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use crate::cluster::features::Features;
use crate::cluster::size::Size;
use crate::cluster::written;

/// One entry of a validator set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Validator {
    /// The validator's identity, which signs its blocks.
    pub key: PublicKey,
    /// The key that authenticates its packets and signs its relay maps, if that is not `key`.
    ///
    /// With one, the key that can equivocate need not be on the node, and a stolen transport key
    /// can be replaced. That gain is not one that was measured. It is off because it is a second
    /// key to keep. Give one to a validator that has a separate signer. See `journal/keys.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transport_key: Option<PublicKey>,
    /// The validator's stake. A member without stake gets every block, and never
    /// leads or relays.
    pub stake: u64,
    /// Where the validator receives UDP.
    pub address: SocketAddr,
    /// The capacity of the validator's link in each direction, in Mbit/s; 0 for no limit. Relay duty
    /// is then capped as for 10 Gbit/s.
    ///
    /// Declaring it keeps relay duty within the link. The gain of that alone was not measured. It
    /// is off because only the operator knows the link. Declare it for any link that is slower than
    /// 10 Gbit/s. See `journal/real-paths.md`.
    #[serde(default)]
    pub link_mbit: u32,
    /// Whether it signs a slot only once the other validators have booked the slot for one of its processes (B1).
    ///
    /// Then no copy, spare or restored host signs a slot twice. It is off because such a validator cannot sign while
    /// over a third of the others' stake is out of reach, which is wrong for a ledger that forks in a partition. Set it for
    /// any validator that has a spare, or that can be slashed. See `journal/bookings.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub books_slots: bool,
}

impl Validator {
    /// An entry with one key, and with no limit on its link.
    pub fn new(key: PublicKey, stake: u64, address: SocketAddr) -> Self {
        Self { key, transport_key: None, stake, address, link_mbit: 0, books_slots: false }
    }

    /// The key that authenticates its packets and signs its relay maps.
    pub fn transport_key(&self) -> PublicKey {
        self.transport_key.unwrap_or(self.key)
    }

    /// The byte that a digest and the wire have for it: 1 with a transport key, and 2 more if it books.
    pub(crate) fn flags(&self) -> u8 {
        u8::from(self.transport_key.is_some()) | u8::from(self.books_slots) << 1
    }
}

/// A validator set as consensus gives it, for the slots from `first_slot` to `last_slot`. No two
/// epochs share a slot, so none ever changes a leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochSpec {
    /// The first slot that it governs.
    pub first_slot: Slot,
    /// The last slot that it is certain to govern. A node accepts nothing unasked for later slots
    /// until it is given their epoch, or this one again with a later end. An end never moves back.
    #[serde(default = "EpochSpec::no_end")]
    pub last_slot: Slot,
    /// Its members. Their order matters only [if a key is repeated](BadEntry::RepeatedKey), or if
    /// they keep their lanes. A file
    /// may list them as the validator file does.
    #[serde(alias = "validator", deserialize_with = "written::validators")]
    pub validators: Vec<Validator>,
    /// The leaders of the slots from `first_slot` on, as a list that repeats. A slot takes one for each
    /// lane. If the list is empty, leaders are drawn by stake.
    #[serde(default)]
    pub leaders: Vec<PublicKey>,
    /// The largest block of its slots, up to [`MAX_BLOCK_BYTES`](crate::cluster::MAX_BLOCK_BYTES). Without
    /// one, the validator file's value holds, whatever the epoch before has said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "Size::as_usize")]
    pub max_block_bytes: Option<usize>,
    /// The additions to the wire format that are on in its slots, whatever the epoch before has said. A node whose
    /// release lacks one of them refuses the epoch.
    #[serde(default, skip_serializing_if = "Features::is_empty")]
    pub features: Features,
    /// The length of its slots in milliseconds. Without one, the validator file's value holds, whatever the epoch before has said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slot_ms: Option<u32>,
    /// When its first slot starts, which must be when the slot before ends. On the clock, an epoch with a `slot_ms` needs
    /// it, and so does every later one. Without one, its slots are when the validator file says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start_unix_ms: Option<u64>,
}

/// Something wrong with one entry of a validator set, and what every node makes of it.
///
/// Validators write their own entries, so none of these is a reason to refuse an epoch. Only the
/// validator file, which is checked before there is a ledger to halt, is refused for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum BadEntry {
    /// Only the key's first entry with stake counts.
    #[error("the key {0} is listed twice")]
    RepeatedKey(PublicKey),
    /// Whoever is not at that address counts as down.
    #[error("the address {0} is listed twice")]
    RepeatedAddress(SocketAddr),
    /// Whoever lacks its secret counts as down.
    #[error("the transport key {0} is listed twice")]
    RepeatedTransportKey(PublicKey),
    /// The member counts as down, whichever of its keys it is.
    #[error("{0} is not a usable Ed25519 public key")]
    UnusableKey(PublicKey),
}

/// Identifies one epoch exactly, so that a node which has lost the epoch can recognize it when it
/// is given again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EpochDigest {
    /// The epoch's first slot.
    pub first_slot: Slot,
    /// A hash of its members, leaders, largest block, features and slot time.
    pub hash: [u8; 16],
}

impl EpochSpec {
    /// The `last_slot` of a fixed set, and of an epoch that was read without one. A node
    /// [refuses](crate::cluster::BadCluster::NoEnd) such an epoch.
    pub const NO_END: Slot = Slot(u64::MAX);

    fn no_end() -> Slot {
        Self::NO_END
    }

    /// An epoch of these slots that lists no leaders, and has the validator file's largest block.
    pub fn new(slots: RangeInclusive<Slot>, validators: Vec<Validator>) -> Self {
        let (first_slot, last_slot) = slots.into_inner();
        let (leaders, max_block_bytes, features, slot_ms, start_unix_ms) = Default::default();
        Self {
            first_slot,
            last_slot,
            validators,
            leaders,
            max_block_bytes,
            features,
            slot_ms,
            start_unix_ms,
        }
    }

    /// The slots that it governs.
    pub fn slots(&self) -> RangeInclusive<Slot> {
        self.first_slot..=self.last_slot
    }

    /// Whether any of its entries [books its slots](Validator::books_slots).
    pub fn has_bookings(&self) -> bool {
        self.validators.iter().any(|it| it.books_slots)
    }

    /// Whether `other` is this epoch, whatever end it names. The addresses of the validator file's epoch do not
    /// count either: each node has its own, from its copy of the file and its lookups of host names.
    pub(super) fn is_same_as(&self, other: &Self) -> bool {
        let Self {
            first_slot,
            last_slot: _,
            validators,
            leaders,
            max_block_bytes,
            features,
            slot_ms,
            start_unix_ms,
        } = other;
        let is_same_entry = |(own, other): (&Validator, &Validator)| match first_slot {
            Slot(0) => *own == Validator { address: own.address, ..*other },
            _ => own == other,
        };
        (&self.first_slot, self.validators.len(), &self.leaders, &self.max_block_bytes)
            == (first_slot, validators.len(), leaders, max_block_bytes)
            && (self.features, self.slot_ms, self.start_unix_ms)
                == (*features, *slot_ms, *start_unix_ms)
            && self.validators.iter().zip(validators).all(is_same_entry)
    }

    /// What its digests and parts have for its features and its slot time. Those are older than these fields, and have
    /// nothing if all are unset.
    pub(crate) fn later_fields(&self) -> Vec<u8> {
        let (slot_ms, start) = (self.slot_ms.unwrap_or(0), self.start_unix_ms.unwrap_or(u64::MAX));
        match (self.features, self.slot_ms, self.start_unix_ms) {
            (Features::NONE, None, None) => Vec::new(),
            _ => [&self.features.0.to_le_bytes()[..], &slot_ms.to_le_bytes(), &start.to_le_bytes()]
                .concat(),
        }
    }

    /// The epoch's digest, which stays the same when the epoch is extended.
    pub fn digest(&self) -> EpochDigest {
        self.digest_with_end(Self::NO_END)
    }

    /// Whether a stored `digest` is this epoch's. Those that earlier releases stored cover the end too.
    pub(super) fn has_digest(&self, digest: EpochDigest) -> bool {
        digest == self.digest() || digest == self.digest_with_end(self.last_slot)
    }

    fn digest_with_end(&self, end: Slot) -> EpochDigest {
        let mut hasher = blake3::Hasher::new_derive_key("kestrel turbine v1 epoch");
        hasher.update(&end.0.to_le_bytes());
        hasher.update(&(self.validators.len() as u64).to_le_bytes());
        for validator in &self.validators {
            let Validator { key, transport_key, stake, address, link_mbit, books_slots: _ } =
                validator;
            hasher.update(&key.0).update(&stake.to_le_bytes()).update(&link_mbit.to_le_bytes());
            hasher.update(address.to_string().as_bytes()).update(&[validator.flags()]);
            transport_key.iter().for_each(|key| _ = hasher.update(&key.0));
        }
        self.leaders.iter().for_each(|key| _ = hasher.update(&key.0));
        self.max_block_bytes.iter().for_each(|&it| _ = hasher.update(&(it as u64).to_le_bytes()));
        hasher.update(&self.later_fields());
        let hash = hasher.finalize().as_bytes().as_chunks().0[0];
        EpochDigest { first_slot: self.first_slot, hash }
    }

    /// What is wrong with the epoch's entries, for warning an operator.
    pub fn bad_entries(&self) -> Vec<BadEntry> {
        let (mut keys, mut addresses, mut bad) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        let mut transport_keys = BTreeSet::new();
        for validator @ &Validator { key, transport_key, address, .. } in &self.validators {
            if !keys.insert(key) {
                bad.push(BadEntry::RepeatedKey(key));
            } else if let Some(key) =
                [key].into_iter().chain(transport_key).find(|it| !it.is_usable())
            {
                bad.push(BadEntry::UnusableKey(key));
            } else if !transport_keys.insert(validator.transport_key()) {
                bad.push(BadEntry::RepeatedTransportKey(validator.transport_key()));
            } else if !addresses.insert(address) {
                bad.push(BadEntry::RepeatedAddress(address));
            }
        }
        bad
    }

    /// The entry that counts for each key: its first with stake, or else its first. Picking by the
    /// size of the stake would let a large validator take the place of any smaller one.
    pub(super) fn entries(&self) -> impl Iterator<Item = &Validator> {
        let mut entries = BTreeMap::new();
        for validator in &self.validators {
            let entry = entries.entry(validator.key).or_insert(validator);
            if entry.stake == 0 && validator.stake > 0 {
                *entry = validator;
            }
        }
        entries.into_values()
    }
}
