//! Kestrel Turbine's ledger: what a node keeps of the blocks that the broadcast brings. It has no disk or clock.
//!
//! | module | what it holds |
//! | --- | --- |
//! | `io` | actions, events and errors, and the store's contract |
//! | `chain` | completed blocks: forks, the root, pruning, and reports of missing slots |
//! | `equivocation` | keeping and spreading proofs that a leader signed two versions of a slot |
//! | `sync` | which blocks to fetch: parents, the way to a root, and damaged ones |
//! | `readiness` | whether the node holds the named roots, and whether they are recent |
//! | `ledger` | [`Ledger`], which hands each input to those parts |

#![allow(missing_docs, reason = "most items are public only for the layers above")]

mod chain;
mod equivocation;
pub mod io;
mod ledger;
mod readiness;
mod sync;

pub use chain::forgetting::ForgetCall;
pub use equivocation::leaders::HeldProof;
pub use ledger::{Ledger, Naming};
pub use readiness::{check_set_up, default_max_root_age};
