//! A leader's view: who it believes is down, and who is near it. Trees are laid out under a view.
//!
//! A view is signed apart from the block, so that sending a set again under a new view is no
//! equivocation. It can only move relay duty within the caps: everyone still gets every shred.

use kestrel_shred::{BadSignature, ClusterId, PublicKey, SecretKey, Signature, Slot};

/// Which of a slot's views. Number 0 is the empty view, which needs no announcing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ViewNumber(u8);

impl ViewNumber {
    /// How many views a slot may have, and so how often a leader can have one shred relayed.
    pub const COUNT: usize = 4;

    /// The view number `number`, if a slot may have that many.
    pub fn new(number: u8) -> Option<Self> {
        (usize::from(number) < Self::COUNT).then_some(Self(number))
    }

    /// The number.
    pub fn get(self) -> usize {
        self.0.into()
    }

    pub(crate) fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT as u8).map(Self)
    }

    pub(crate) fn next(self) -> Option<Self> {
        Self::new(self.0 + 1)
    }
}

/// Two bitmaps over the epoch's members, by rank. Bits past their ends are zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct View {
    pub(crate) down: Vec<u8>,
    pub(crate) near: Vec<u8>,
}

impl View {
    /// The room for both bitmaps in one datagram, and the most of it that `down` takes.
    const BYTES: usize = 1344;
    const DOWN_BYTES: usize = 1280;

    /// The view with these ranks. Those that do not fit a datagram, the lightest, are left out.
    pub fn new(
        down: impl IntoIterator<Item = usize>,
        near: impl IntoIterator<Item = usize>,
    ) -> Self {
        let down = bitmap(down, Self::DOWN_BYTES);
        Self { near: bitmap(near, Self::BYTES - down.len()), down }
    }

    /// Whether the member of this rank is to be spared relay duty.
    pub fn is_down(&self, rank: usize) -> bool {
        bit(&self.down, rank)
    }

    /// Whether the member of this rank is to be preferred as a head.
    pub fn is_near(&self, rank: usize) -> bool {
        bit(&self.near, rank)
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        [(self.down.len() as u16).to_le_bytes().as_slice(), &self.down, &self.near].concat()
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (len, bitmaps) = bytes.split_first_chunk()?;
        let (down, near) = bitmaps.split_at_checked(u16::from_le_bytes(*len).into())?;
        Some(Self { down: down.into(), near: near.into() })
    }
}

fn bitmap(ranks: impl IntoIterator<Item = usize>, max_bytes: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    for rank in ranks.into_iter().filter(|rank| rank / 8 < max_bytes) {
        bytes.resize(bytes.len().max(rank / 8 + 1), 0);
        bytes[rank / 8] |= 1 << (rank % 8);
    }
    bytes
}

fn bit(bitmap: &[u8], rank: usize) -> bool {
    bitmap.get(rank / 8).is_some_and(|byte| byte & (1 << (rank % 8)) != 0)
}

/// A view as its leader announces it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedView {
    /// The slot whose trees it shapes.
    pub slot: Slot,
    /// The number by which packets name it.
    pub number: ViewNumber,
    /// The view.
    pub view: View,
    /// The leader's signature over the cluster's id and all the above.
    pub signature: Signature,
}

impl SignedView {
    /// Signs `view`.
    pub fn new(
        cluster: ClusterId,
        leader: &SecretKey,
        slot: Slot,
        number: ViewNumber,
        view: View,
    ) -> Self {
        let unsigned = Self { slot, number, view, signature: [0; 64] };
        Self { signature: leader.sign(&unsigned.signed_message(cluster)), ..unsigned }
    }

    /// Checks that `leader` signed the view for `cluster`.
    pub fn verify(&self, cluster: ClusterId, leader: &PublicKey) -> Result<(), BadSignature> {
        leader.verify(&self.signed_message(cluster), &self.signature)
    }

    fn signed_message(&self, cluster: ClusterId) -> Vec<u8> {
        let (label, slot) = (b"kestrel v1 view.".as_slice(), self.slot.0.to_le_bytes());
        [label, &cluster.0, &slot, &[self.number.0], &self.view.to_bytes()].concat()
    }
}
