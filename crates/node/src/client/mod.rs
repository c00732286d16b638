//! The client's side of a node: its calls on their way to the packet thread, and the handles and
//! streams that it gets back.
//!
//! A call is a [`command::Command`], which travels through the [`mailbox`]. If its answer depends on
//! a later event, it waits among the [`waiters`]. Events go out through the [`subscribers`]' queues.

pub(crate) mod block;
pub(crate) mod block_range;
pub(crate) mod byte_stream;
pub(crate) mod command;
pub(crate) mod deliveries;
pub(crate) mod epoch_check;
mod feed;
pub(crate) mod lasting;
pub(crate) mod mailbox;
pub(crate) mod numbering;
mod open_calls;
pub(crate) mod publisher;
pub(crate) mod replay;
pub(crate) mod rooted_chain;
pub(crate) mod stopped_lanes;
pub(crate) mod subscribers;
pub(crate) mod subscription;
pub(crate) mod votes;
pub(crate) mod waiters;
