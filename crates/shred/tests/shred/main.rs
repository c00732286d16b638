//! Sets and shreds, through the public interface.

mod garbling;
mod properties;
