//! What a node measures, and what it tells the leaders so that they send it no more than it needs.
//!
//! | module | what it works out | who is told |
//! | --- | --- | --- |
//! | [`probing`] | whom to probe and when, and where this node is | the table of peers |
//! | [`acks`] | which sets of a block have been rebuilt | the block's leader, a few times a slot |
//! | [`outcome`] | the one verdict on each slot's first wave | the two modules below |
//! | [`service`] | how well the waves have lately served this node | each coming leader, and the client |
//! | [`suspects`] | which relays fail to deliver | each coming leader |

pub(crate) mod acks;
pub(crate) mod outcome;
pub(crate) mod probing;
pub(crate) mod service;
pub(crate) mod suspects;
