//! The gRPC API of a Kestrel Turbine node. `proto/kestrel/v1/turbine.proto` is its contract.
//!
//! [`server`] serves the API for a running node, together with metrics and health checks.
//! [`client`] calls the API, using the protocol's own Rust types.

mod address;
pub mod client;
mod convert;
mod peer_table;
mod pem;
pub mod server;
mod token;

pub use address::{Address, BadAddress};
pub use client::{Client, Target};
pub use token::{BadToken, Token};
pub use tonic::{Code, Status};

/// The messages and stubs generated from the .proto.
#[allow(missing_docs, clippy::doc_overindented_list_items, reason = "generated")]
pub mod proto {
    tonic::include_proto!("kestrel.v1");

    /// The compiled .proto, which reflection serves.
    pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
}
