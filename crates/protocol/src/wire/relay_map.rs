//! A leader's relay map: who it believes is down, and who is out of the way. Trees are laid out
//! under a relay map.
//!
//! A relay map is signed apart from the block, so that sending a set again under a new relay map is
//! no equivocation. It can only move relay duty within the caps, and those marked down still get
//! every shred.

use bytes::Buf;
use kestrel_shred::{BadSignature, ClusterId, PublicKey, SecretKey, Signature, Slot};

/// Which of a slot's relay maps. Number 0 is the empty relay map, which needs no announcing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RelayMapId(u8);

impl RelayMapId {
    /// How many relay maps a slot may have, and so how often a leader can have one shred relayed.
    pub const COUNT: usize = 5;

    /// The number that this implementation keeps for its shortcut.
    pub(crate) const SHORTCUT: Self = Self(Self::COUNT as u8 - 1);

    /// The relay map number `number`, if a slot may have that many.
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
        Some(Self(self.0 + 1)).filter(|&next| next < Self::SHORTCUT)
    }
}

/// Bitmaps over the epoch's members, by rank. Bits past their ends are zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RelayMap {
    down: Vec<u8>,
    /// If this is not empty, the relay map is a *shortcut*: its trees reach these members only.
    recipients: Vec<u8>,
    far: Vec<u8>,
}

impl RelayMap {
    /// The room for the bitmaps in one datagram, and the most of it that any but `far` takes.
    const BYTES: usize = 1344;
    const LARGEST_BITMAP: usize = 1280;

    /// The relay map with these ranks. Those that do not fit a datagram, the lightest, are left
    /// out.
    pub fn new(
        down: impl IntoIterator<Item = usize>,
        far: impl IntoIterator<Item = usize>,
    ) -> Self {
        let down = bitmap(down, Self::LARGEST_BITMAP);
        Self { far: bitmap(far, Self::BYTES - down.len()), down, recipients: Vec::new() }
    }

    /// A shortcut to `recipients`.
    pub fn shortcut(
        recipients: impl IntoIterator<Item = usize>,
        far: impl IntoIterator<Item = usize>,
    ) -> Self {
        let Self { down: recipients, far, .. } = Self::new(recipients, far);
        Self { recipients, far, down: Vec::new() }
    }

    /// Whether the relay map's trees reach only some members.
    pub fn is_shortcut(&self) -> bool {
        !self.recipients.is_empty()
    }

    /// Whether the relay map's trees reach the member of this rank.
    pub fn reaches(&self, rank: usize) -> bool {
        !self.is_shortcut() || bit(&self.recipients, rank)
    }

    /// Whether the member of this rank is to be spared relay duty.
    pub fn is_down(&self, rank: usize) -> bool {
        bit(&self.down, rank)
    }

    /// Whether the member of this rank is a detour, and is to relay only what others cannot.
    pub fn is_far(&self, rank: usize) -> bool {
        bit(&self.far, rank)
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let len = |bitmap: &[u8]| (bitmap.len() as u16).to_le_bytes();
        let Self { down, recipients, far } = self;
        [len(down).as_slice(), down, &len(recipients), recipients, far].concat()
    }

    pub(crate) fn from_bytes(mut bytes: &[u8]) -> Option<Self> {
        let mut bitmap = || {
            let len = bytes.try_get_u16_le().ok()?;
            bytes.split_off(..usize::from(len)).map(Vec::from)
        };
        Some(Self { down: bitmap()?, recipients: bitmap()?, far: bytes.into() })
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

/// A relay map as its leader announces it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedRelayMap {
    /// The slot whose trees it shapes.
    pub slot: Slot,
    /// The number by which packets name it.
    pub number: RelayMapId,
    /// The relay map.
    pub map: RelayMap,
    /// The leader's signature over the cluster's id and all the above.
    pub signature: Signature,
}

impl SignedRelayMap {
    /// Signs `map`.
    pub fn new(
        cluster: ClusterId,
        leader: &SecretKey,
        slot: Slot,
        number: RelayMapId,
        map: RelayMap,
    ) -> Self {
        let unsigned = Self { slot, number, map, signature: [0; 64] };
        Self { signature: leader.sign(&unsigned.signed_message(cluster)), ..unsigned }
    }

    /// Checks that `leader` signed the relay map for `cluster`.
    pub fn verify(&self, cluster: ClusterId, leader: &PublicKey) -> Result<(), BadSignature> {
        leader.verify(&self.signed_message(cluster), &self.signature)
    }

    fn signed_message(&self, cluster: ClusterId) -> Vec<u8> {
        let (label, slot) = (b"kestrel v1 view.".as_slice(), self.slot.0.to_le_bytes());
        [label, &cluster.0, &slot, &[self.number.0], &self.map.to_bytes()].concat()
    }
}
