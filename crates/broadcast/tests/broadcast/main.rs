//! Tests of the broadcast, with no ledger above it.

mod net;
mod standalone;
