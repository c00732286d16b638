//! The messages by which a follower takes its roots and epochs from an upstream that it trusts (F8).

use std::time::Duration;

use bytes::{Buf, BufMut};
use kestrel_shred::{BlockId, BlockRef, Lane, PublicKey, Slot};

use crate::cluster::epoch::{EpochSpec, Validator};
use crate::cluster::features::Features;
use crate::wire::fields::{array, slot};

/// The most epochs that one [`Decided`] lists.
pub const EPOCHS_PER_MESSAGE: usize = 48;

/// The most tips in one [`UpstreamRoot::Tips`], and the most epochs that fit beside them.
pub const TIPS_PER_MESSAGE: usize = 32;
pub const EPOCHS_BESIDE_TIPS: usize = 12;

/// How many validators, or else how many leaders, one [`EpochPart`] holds.
const VALIDATORS_PER_PART: usize = 8;
const LEADERS_PER_PART: usize = 32;

/// What consensus has decided, as far as an upstream knows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decided {
    /// Its root.
    pub root: UpstreamRoot,
    /// Its epochs, from that of its root on.
    pub epochs: Vec<EpochName>,
}

/// What an upstream says of its root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UpstreamRoot {
    /// It is not ready, so the root on its disk may be an old one.
    Unknown,
    /// No block is final.
    Genesis,
    /// Its root, and that root's age if it can tell, to the millisecond.
    Block(BlockRef, Option<Duration>),
    /// Its root in a cluster with several lanes: the tips of the lanes from this one on, and the age of the whole cut.
    Tips(Lane, Vec<Option<BlockRef>>, Option<Duration>),
}

/// Names an epoch, with its end so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochName {
    /// The epoch's first slot.
    pub first_slot: Slot,
    /// Its last slot.
    pub last_slot: Slot,
    /// Its short digest, as in a tip.
    pub digest: u64,
}

/// Asks for up to 32 parts of an epoch. The numbers beyond its last part count on through the epochs after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AskEpoch {
    /// The epoch is the first that has not ended before this slot.
    pub first_slot: Slot,
    /// The number of the part that the lowest bit of `wanted` stands for.
    pub first_part: u32,
    /// One bit for each part from that one on.
    pub wanted: u32,
}

/// Some of an epoch's validators, or some of its leaders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EpochPart {
    /// The epoch's short digest.
    pub digest: u64,
    /// This part's number, from 0.
    pub number: u32,
    /// How many parts the epoch has.
    pub count: u32,
    /// The epoch, with only this part's validators and leaders.
    pub spec: EpochSpec,
}

impl Decided {
    pub(super) fn write_to(&self, out: &mut Vec<u8>) {
        match self.root {
            UpstreamRoot::Unknown => out.put_u8(0),
            UpstreamRoot::Genesis => out.put_u8(1),
            UpstreamRoot::Block(root, age) => {
                out.put_u8(2);
                out.put_slice(&root.id.0);
                put_age(out, age);
            }
            UpstreamRoot::Tips(first, ref tips, age) => {
                out.put_slice(&[3, first.0, tips.len() as u8]);
                tips.iter().for_each(|tip| out.put_slice(&tip.map_or([0; 32], |tip| tip.id.0)));
                put_age(out, age);
            }
        }
        for epoch in &self.epochs {
            [epoch.first_slot.0, epoch.last_slot.0, epoch.digest]
                .into_iter()
                .for_each(|it| out.put_u64_le(it));
        }
    }

    pub(super) fn read(rest: &mut &[u8]) -> Option<Self> {
        let root = match rest.try_get_u8().ok()? {
            0 => UpstreamRoot::Unknown,
            1 => UpstreamRoot::Genesis,
            2 => UpstreamRoot::Block(BlockId(array(rest)?).into(), take_age(rest)?),
            3 => {
                let [first, count] = array(rest)?;
                let tip = |id| (id != [0; 32]).then(|| BlockId(id).into());
                let tips = (0..count).map(|_| array(rest).map(tip)).collect::<Option<_>>()?;
                UpstreamRoot::Tips(Lane(first), tips, take_age(rest)?)
            }
            _ => return None,
        };
        let mut epochs = Vec::new();
        while !rest.is_empty() && epochs.len() < EPOCHS_PER_MESSAGE {
            let (first_slot, last_slot) = (slot(rest)?, slot(rest)?);
            epochs.push(EpochName { first_slot, last_slot, digest: rest.try_get_u64_le().ok()? });
        }
        Some(Self { root, epochs })
    }
}

fn put_age(out: &mut Vec<u8>, age: Option<Duration>) {
    out.put_u64_le(age.map_or(u64::MAX, |age| age.as_millis() as u64));
}

fn take_age(rest: &mut &[u8]) -> Option<Option<Duration>> {
    let age = rest.try_get_u64_le().ok()?;
    Some((age < u64::MAX).then(|| Duration::from_millis(age)))
}

impl AskEpoch {
    /// The numbers of the parts that it asks for.
    pub fn parts(self) -> impl Iterator<Item = u32> {
        let bits = (0..u32::BITS).filter(move |bit| self.wanted >> bit & 1 == 1);
        bits.filter_map(move |bit| self.first_part.checked_add(bit))
    }

    pub(super) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.first_slot.0);
        out.put_u32_le(self.first_part);
        out.put_u32_le(self.wanted);
    }

    pub(super) fn read(rest: &mut &[u8]) -> Option<Self> {
        let (first_slot, first_part) = (slot(rest)?, rest.try_get_u32_le().ok()?);
        Some(Self { first_slot, first_part, wanted: rest.try_get_u32_le().ok()? })
    }
}

impl EpochPart {
    /// How many parts `whole` has.
    pub fn count_in(whole: &EpochSpec) -> u32 {
        let validators = whole.validators.len().div_ceil(VALIDATORS_PER_PART);
        (validators + whole.leaders.len().div_ceil(LEADERS_PER_PART)) as u32
    }

    /// The part of `whole` that has this number, if there is one. The validators come first.
    pub fn of(whole: &EpochSpec, digest: u64, number: u32) -> Option<Self> {
        let mut validators = whole.validators.chunks(VALIDATORS_PER_PART);
        let mut leaders = whole.leaders.chunks(LEADERS_PER_PART);
        let count = Self::count_in(whole);
        let (validators, leaders) = match (number as usize).checked_sub(validators.len()) {
            None => (validators.nth(number as usize)?.to_vec(), Vec::new()),
            Some(place) => (Vec::new(), leaders.nth(place)?.to_vec()),
        };
        Some(Self { digest, number, count, spec: EpochSpec { validators, leaders, ..*whole } })
    }

    pub(super) fn write_to(&self, out: &mut Vec<u8>) {
        let EpochSpec { first_slot, last_slot, validators, leaders, max_block_bytes, .. } =
            &self.spec;
        [first_slot.0, last_slot.0, self.digest].into_iter().for_each(|it| out.put_u64_le(it));
        let max_block_bytes = max_block_bytes.map_or(u32::MAX, |bytes| bytes as u32);
        [self.number, self.count, max_block_bytes].into_iter().for_each(|it| out.put_u32_le(it));
        out.put_slice(&[validators.len() as u8, leaders.len() as u8]);
        for validator @ Validator { key, transport_key, stake, address, link_mbit, .. } in
            validators
        {
            let address = address.to_string();
            out.put_slice(&key.0);
            out.put_u64_le(*stake);
            out.put_u32_le(*link_mbit);
            out.put_slice(&[validator.flags(), address.len() as u8]);
            transport_key.iter().for_each(|key| out.put_slice(&key.0));
            out.put_slice(address.as_bytes());
        }
        leaders.iter().for_each(|key| out.put_slice(&key.0));
        out.put_slice(&self.spec.later_fields());
    }

    pub(super) fn read(rest: &mut &[u8]) -> Option<Self> {
        let (first_slot, last_slot, digest) =
            (slot(rest)?, slot(rest)?, rest.try_get_u64_le().ok()?);
        let mut word = || rest.try_get_u32_le().ok();
        let (number, count, max_block_bytes) = (word()?, word()?, word()?);
        let max_block_bytes = (max_block_bytes < u32::MAX).then_some(max_block_bytes as usize);
        let [validators, leaders] = array(rest)?;
        let validators = (0..validators).map(|_| read_validator(rest)).collect::<Option<_>>()?;
        let leaders = (0..leaders).map(|_| array(rest).map(PublicKey)).collect::<Option<_>>()?;
        let mut spec = EpochSpec {
            leaders,
            max_block_bytes,
            ..EpochSpec::new(first_slot..=last_slot, validators)
        };
        if !rest.is_empty() {
            spec.features = Features(rest.try_get_u64_le().ok()?);
            spec.slot_ms = Some(rest.try_get_u32_le().ok()?).filter(|&it| it != 0);
            spec.start_unix_ms = Some(rest.try_get_u64_le().ok()?).filter(|&it| it != u64::MAX);
            // Each part has one encoding.
            (!spec.later_fields().is_empty()).then_some(())?;
        }
        (number < count).then_some(Self { digest, number, count, spec })
    }
}

fn read_validator(rest: &mut &[u8]) -> Option<Validator> {
    let key = PublicKey(array(rest)?);
    let (stake, link_mbit) = (rest.try_get_u64_le().ok()?, rest.try_get_u32_le().ok()?);
    let [flags, address_len] = array(rest)?;
    let transport_key = match flags {
        0 | 2 => None,
        1 | 3 => Some(PublicKey(array(rest)?)),
        _ => return None,
    };
    let text = str::from_utf8(rest.split_off(..usize::from(address_len))?).ok()?;
    // Each address has one spelling, so that each part has one encoding.
    let address = text.parse().ok().filter(|it: &std::net::SocketAddr| it.to_string() == text)?;
    Some(Validator { key, transport_key, stake, address, link_mbit, books_slots: flags & 2 != 0 })
}
