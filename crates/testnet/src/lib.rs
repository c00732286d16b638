//! Runs real node processes, with real sockets and disks. Linux only.
//!
//! [`launcher`] acts out a scenario on a cluster of them, for `kestrel cluster`. [`mod@bench`]
//! measures one of them, for `kestrel bench`.

pub mod bench;
pub mod launcher;
mod process;
mod scratch;
