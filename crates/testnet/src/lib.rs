//! Runs real node processes, with real sockets and disks. Linux only.
//!
//! [`launcher`] acts out a scenario on a cluster of them, for `kestrel cluster`. [`mod@bench`]
//! measures one of them, for `kestrel bench`.

/// Like `eprintln!`, but a full or closed standard error does not end a run half way.
macro_rules! say {
    ($($line:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($line)*);
    }};
}

pub mod bench;
pub mod launcher;
mod process;
mod scratch;
