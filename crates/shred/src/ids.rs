//! The identifiers of slots, clusters, sets, blocks and validators.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::hash::Hash;

/// One leader's turn. Slots count from 0 at the cluster's genesis time.
///
/// Headers and ids use this type for a [place](crate::Lanes::place), which with one lane is the slot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Slot(pub u64);

impl Slot {
    /// The slot after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Text that should have been 64 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected 64 hexadecimal digits")]
pub struct BadHex;

/// Declares a 32-byte identifier that is written as hexadecimal text.
macro_rules! name {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(try_from = "String", into = "String")]
        pub struct $name(pub [u8; 32]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({self:.8})", stringify!($name))
            }
        }

        impl std::str::FromStr for $name {
            type Err = BadHex;

            fn from_str(text: &str) -> Result<Self, BadHex> {
                let digits = text.strip_prefix("0x").unwrap_or(text);
                hex::FromHex::from_hex(digits).map(Self).map_err(|_| BadHex)
            }
        }

        impl TryFrom<String> for $name {
            type Error = BadHex;

            fn try_from(text: String) -> Result<Self, BadHex> {
                text.parse()
            }
        }

        impl From<$name> for String {
            fn from(name: $name) -> String {
                name.to_string()
            }
        }
    };
}

name! {
    /// Identifies a cluster. It is part of every signed message, so a signature is valid in only
    /// one cluster, but it is never sent.
    ClusterId
}

name! {
    /// The first 24 bytes of the hash of a set's header, followed by the set's slot. It commits to
    /// the set, to all sets before it, and to the parent.
    SetId
}

name! {
    /// The id of a block's last set, which commits to the whole block and to all its ancestors.
    BlockId
}

name! {
    /// A validator's Ed25519 public key.
    PublicKey
}

/// How many bytes of an id are a hash. `journal/ids-and-signers.md` says why these are enough.
const ID_HASH_BYTES: usize = 24;

impl SetId {
    /// The id of the set of `slot` whose header has this hash.
    pub(crate) const fn new(mut hash: Hash, slot: Slot) -> Self {
        hash.split_at_mut(ID_HASH_BYTES).1.copy_from_slice(&slot.0.to_le_bytes());
        Self(hash)
    }

    /// The set's slot.
    pub fn slot(self) -> Slot {
        Slot(u64::from_le_bytes(*self.0.last_chunk().expect("an id is longer than a slot")))
    }
}

impl BlockId {
    /// The block's slot, in a cluster of one lane. With several this is the block's place, and
    /// [`Lanes::block`](crate::Lanes::block) gives its slot.
    pub fn slot(self) -> Slot {
        SetId::from(self).slot()
    }
}

impl From<BlockId> for SetId {
    fn from(id: BlockId) -> Self {
        Self(id.0)
    }
}

/// Names a block: one version of one slot. Where it is optional, as for a parent or the root,
/// `None` means genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockRef {
    /// The block's slot.
    pub slot: Slot,
    /// Which version of the slot it is.
    pub id: BlockId,
}

impl BlockRef {
    /// For tests: a well-formed name of a block of `slot` that does not exist. Different values of
    /// `version` give different names.
    pub const fn made_up(slot: Slot, version: u8) -> Self {
        Self { slot, id: BlockId(SetId::new([version; 32], slot).0) }
    }

    /// Whether the slot is the one in the id. If it is not, no block has this name.
    pub fn is_consistent(self) -> bool {
        self.slot == self.id.slot()
    }
}

/// Every call accepts such a name. But with several lanes its `slot` is the block's place, so it does not equal the
/// name that a node gives. [`Lanes::block`](crate::Lanes::block) makes that one.
impl From<BlockId> for BlockRef {
    fn from(id: BlockId) -> Self {
        Self { slot: id.slot(), id }
    }
}

impl fmt::Display for BlockRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:.8}", self.slot, self.id)
    }
}

/// A completed block, without its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockInfo {
    /// The block.
    pub block: BlockRef,
    /// Its parent; `None` for genesis.
    pub parent: Option<BlockRef>,
    /// Its length in bytes.
    pub len: u32,
    /// Who signed all its sets.
    pub signer: PublicKey,
}
