//! Kestrel Turbine's broadcast: sets, trees, relaying, recovery and leading. It knows no disk, fork or root.
//!
//! [`Broadcast`] is the state machine, and gives [`Output`] to whatever holds the blocks. [`Standalone`] is a whole node
//! that holds them in memory. It is the *core* of a node's broadcast: the shreds themselves pass through a shard of
//! `kestrel-plane`. To follow a set, read `broadcast/on_report.rs`.
//!
//! | module | what it holds |
//! | --- | --- |
//! | `policy` | the constants of the control loop |
//! | `relay` | the relay maps, by which the plane sends shreds down their trees |
//! | `stripes` | the choice of heads, feeders and leaves, where there are no relay maps |
//! | `ingest` | which sets may enter the plane, and the table of those that have |
//! | `in_order` | putting sets in the order of their blocks, for the layer above |
//! | `feedback`, `relay_record` | probing, judging each slot, and what a node tells the leaders and its operator |
//! | `partners` | telling a few peers what this node lacks, and pushing them what they lack |
//! | `leader` | signing and sending this node's own blocks |
//! | `booking` | having each slot booked for one process, and booking the slots of others |
//! | `fetch`, `serve` | asking peers for what the trees did not bring, and answering them |
//! | `evidence` | proving that a leader has signed two versions of a recent slot |
//! | `held` | what the layer above has said that it holds |

#![allow(missing_docs, reason = "most items are public only for the layers above")]
#![allow(rustdoc::private_intra_doc_links, reason = "each folder lists its private modules too")]

pub mod booking;
mod broadcast;
pub mod evidence;
mod feedback;
pub mod fetch;
mod held;
mod holders;
mod in_order;
pub mod ingest;
pub mod leader;
mod output;
mod partners;
pub mod policy;
pub mod relay;
mod relay_record;
pub mod serve;
pub mod standalone;
pub mod stripes;

pub use broadcast::{Broadcast, Stepping};
pub use in_order::InOrder;
pub use ingest::assembly::Regather;
pub use kestrel_plane::steering::class_of;
pub use kestrel_plane::{Backlog, Delivery, Received, Remote, Reports, tree};
pub use output::{Output, Stray};
pub use relay::forward::for_a_leaf;
pub use standalone::Standalone;

/// Who sends a leader its echo, and how often.
pub mod echo {
    pub use crate::partners::echo::{is_on_near_panel, period, world_panel};
}
