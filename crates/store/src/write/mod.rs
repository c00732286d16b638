//! Changing a data folder.

pub mod ahead;
pub mod appender;
pub mod behind;
pub mod commit;
pub mod fullness;
pub mod keeper;
pub mod limit;
pub mod opening;
pub mod room;
pub mod runs;
pub mod stage;
pub mod store;
