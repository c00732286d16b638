//! The `[allow]` table: how many blocks may fall short in a run that passes.

use serde::{Deserialize, Serialize};

/// By default no block may. An allowance relaxes none of the five promises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Allow {
    /// Blocks of which a running leader signed nothing.
    pub refused: Allowance,
    /// Blocks that a client cut to its node's advice.
    pub cut: Allowance,
    /// Signed blocks whose last shred left over 1 s after their last byte or never, or too late for most nodes to have
    /// them within that second.
    pub slow_to_leave: Allowance,
    /// Signed blocks that faults or loss put outside the timeliness promise.
    pub unjudged: Allowance,
}

impl Allow {
    pub(super) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// A number of blocks, or `"all"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", expecting = "a number of blocks, or \"all\"")]
pub enum Allowance {
    /// Every block.
    All,
    /// At most so many.
    #[serde(untagged)]
    Blocks(usize),
}

impl Allowance {
    /// Whether that many blocks are allowed.
    pub fn covers(self, count: usize) -> bool {
        match self {
            Self::All => true,
            Self::Blocks(most) => count <= most,
        }
    }
}

impl Default for Allowance {
    fn default() -> Self {
        Self::Blocks(0)
    }
}
