//! Kestrel Turbine's ledger: what a node keeps of the blocks that the broadcast brings. It has no disk or clock.
//!
//! | module | what it holds |
//! | --- | --- |
//! | [`io`] | actions, events and errors, and the store's contract |
//! | [`chain`] | completed blocks: forks, the root, pruning, and reports of missing slots |
//! | [`equivocation`] | keeping and spreading proofs that a leader signed two versions of a slot |
//! | [`sync`] | which blocks to fetch: parents, the way to a root, and damaged ones |
//! | [`readiness`] | whether the node holds the named roots, and whether they are recent |

#![allow(missing_docs, reason = "most items are public only for the layers above")]

pub mod chain;
pub mod equivocation;
pub mod io;
pub mod readiness;
pub mod sync;
