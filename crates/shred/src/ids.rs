//! The identifiers of slots, clusters, sets, blocks and validators.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One leader's turn. Slots count from 0 at the cluster's genesis time.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Slot(pub u64);

impl Slot {
    /// Stands for the slot of a block that is known only by its id. No block has this slot.
    pub const UNKNOWN: Self = Self(u64::MAX);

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
                hex::FromHex::from_hex(text).map(Self).map_err(|_| BadHex)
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
    /// The hash of a set's header. It commits to the set, to all sets before it, and to the parent.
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

impl fmt::Display for BlockRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:.8}", self.slot, self.id)
    }
}
