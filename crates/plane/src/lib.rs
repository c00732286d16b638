//! Kestrel Turbine's data plane. A [`Shard`] owns the bytes: it admits, checks, relays and rebuilds the shreds of waves.
//! The *core*, in `kestrel-broadcast`, owns the decisions.
//!
//! A shard tells the core of sets by [`Report`]s, and hands it the packets that it cannot settle. The core steers the shard by
//! [`Order`]s and by a [`View`]. Neither reads the other's tables. To follow a shred, read `shard/receive.rs` from the top.
//!
//! | module | what it holds |
//! | --- | --- |
//! | `shard` | the state machine |
//! | `seam`, `view` | what passes between it and the core |
//! | `steering`, `remote` | which of several shards has a set, and a shard that runs apart from the core |
//! | `backlog`, `overflow` | what waits for such a shard, and the evidence that it never drops |
//! | `router` | the one interface that says who is owed a shred |
//! | `tree`, `relay` | who relays which shred to whom under a relay map, and sending it on |
//! | `stripes` | both of those where there are no relay maps |
//! | `parked`, `unvetted` | packets that wait for their relay map, or for their set |
//! | `answers` | which answers to requests need not pass the core, and their sums |
//! | `sets` | the sets that are being gathered |
//! | `partial_set` | the shreds of one set, until it is rebuilt |
//! | `slabs` | the bound on the memory into which their payloads are copied |
//! | `leading` | the sets of this node's own blocks, which shards that run apart code |

#![allow(missing_docs, reason = "most items are public only for the core")]

mod answers;
mod backlog;
pub mod leading;
mod overflow;
mod parked;
mod partial_set;
pub mod relay;
mod remote;
mod router;
mod seam;
mod sets;
mod shard;
mod slabs;
pub mod steering;
pub mod stripes;
pub mod tree;
mod unvetted;
mod view;

pub use answers::{Claim, Received};
pub use backlog::Backlog;
pub use remote::{Delivery, MOST_LATENESS, Remote, Reports};
pub use router::Notice;
pub use seam::{
    Arrivals, Core, Handover, Holding, Loan, Order, Progress, Pushed, Referral, Report, SetKey,
    awaited_slot, is_fed,
};
pub use shard::{Shard, Turn};
pub use view::View;
