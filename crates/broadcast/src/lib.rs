//! Kestrel Turbine's broadcast: sets, trees, relaying, recovery and leading. It knows no disk, fork or root.

#![allow(missing_docs, reason = "most items are public only for the layers above")]
#![allow(rustdoc::private_intra_doc_links, reason = "each folder lists its private modules too")]

mod broadcast;
pub mod evidence;
pub mod feedback;
pub mod fetch;
mod held;
pub mod ingest;
pub mod leader;
mod output;
pub mod partners;
pub mod policy;
pub mod relay;
pub mod relay_record;
pub mod serve;
pub mod standalone;
pub mod stripes;
pub mod tree;

pub use broadcast::Broadcast;
pub use output::{Output, Stray};
pub use standalone::Standalone;
