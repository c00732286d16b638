//! Files, and the memory through which they are read and written.

pub mod archive;
pub mod buffer;
pub mod disk;
pub mod os_disk;
mod os_file;
pub mod pinned;
