//! Reading a folder of format 4, 5 or 6. Each later one only added to the one before. Nothing here writes.
//!
//! Integers are little-endian. Apart from block data, everything is either a *record*, which fills whole
//! pages and ends in its length and two checksums, or a *cell* of fixed size, which ends in one.

mod blocks;
mod evidence;
mod folder;
mod state;

pub use self::blocks::Block;
pub use self::folder::{IDENTITY, OldFolder, files, may_have_files};
pub use self::state::State;
