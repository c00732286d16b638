//! What became of the blocks that were offered.

use std::fmt::{Display, Formatter, Result};

use serde::Serialize;

/// Counts the blocks of honest leaders that were neither down nor cut off. Each is on time, late, cut or refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Outcomes {
    /// All of those blocks.
    pub offered: usize,
    /// Those that left whole within 1 s of their last byte, and were on time at 99% of the nodes.
    pub on_time: usize,
    /// The others of which anything was signed, unless they were cut.
    pub late: usize,
    /// Those that their clients cut to the node's advice, and that were signed.
    pub cut: usize,
    /// Those of which nothing was signed.
    pub refused: usize,
    /// The signed blocks whose last shred left over 1 s after their last byte or never, or so late that most nodes
    /// missed that second although they were on time.
    pub slow_to_leave: usize,
    /// The signed blocks that faults or loss put outside the timeliness promise.
    pub unjudged: usize,
}

impl Display for Outcomes {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { offered, on_time, late, cut, refused, unjudged, .. } = self;
        write!(
            f,
            "{offered} blocks: {on_time} on time, {late} late, {cut} cut, {refused} refused; {unjudged} unjudged"
        )
    }
}
