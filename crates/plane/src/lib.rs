//! Kestrel Turbine's data plane: what handles the bytes of shreds. The *core*, in `kestrel-broadcast`, makes the decisions.
//!
//! The plane tells the core of sets, by [`Report`]s, and the core steers it by [`Order`]s. Neither reads the other's tables.
//!
//! | module | what it holds |
//! | --- | --- |
//! | `seam` | the reports and the orders |
//! | `view` | what the plane reads of the core's decisions |
//! | `router` | the one interface that says who is owed a shred |
//! | `tree`, `relay` | who relays which shred to whom under a relay map, and sending it on |
//! | `stripes` | both of those where there are no relay maps |
//! | `sets` | the sets that are being gathered |
//! | `partial_set` | the shreds of one set, until it is rebuilt |
//! | `slabs` | the bound on the memory into which their payloads are copied |

#![allow(missing_docs, reason = "most items are public only for the core")]

mod partial_set;
pub mod relay;
pub mod router;
mod seam;
mod sets;
mod slabs;
pub mod stripes;
pub mod tree;
mod view;

pub use partial_set::{InsertOutcome, Rebuild, Rebuilt};
pub use seam::{Arrivals, Holding, Order, Progress, Report, SetKey};
pub use sets::{BareOutcome, Sets};
pub use view::View;
