//! What a node tells the leaders, so that they can send it no more than it needs.
//!
//! | module | what it works out | who is told |
//! | --- | --- | --- |
//! | [`acks`] | which sets of a block have been rebuilt | the block's leader, a few times a slot |
//! | [`landmarks`] | where this node is | each coming leader, in answer to its probes |
//! | [`deliveries`] | how much of the first waves arrives, and which relays fail | the same |

pub(crate) mod acks;
pub(crate) mod deliveries;
pub(crate) mod landmarks;
