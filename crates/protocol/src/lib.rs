//! Kestrel Turbine's protocol core: packets and time in, actions out.
//!
//! [`Protocol`] is one validator with no sockets, threads, disk or clock, so the real node and the
//! simulator drive the very same code. `docs/protocol.md` specifies what it does.
//!
//! | to follow | read |
//! | --- | --- |
//! | a shred from the socket | `packet`, `auth`, `protocol/intake`, `relay`, `assembly` |
//! | a block to the disk and the root | `protocol/keeping`, `storage`, `forks`, `finality`, `pruning` |
//! | a block from its leader | `leader`, `leader/outflow`, `leader/scout` |
//! | who relays what | `epoch`, `view`, `duty`, `tree` |
//! | what happens when that fails | `repair`, `serve`, `query`, `gossip`, `deadlines` |
//! | whether the node has caught up | `readiness`, `survey` |
//! | a cheating leader | `evidence` |

mod action;
mod assembly;
mod auth;
mod bits;
mod cluster;
mod compute;
mod context;
mod counters;
mod deadlines;
mod disk;
pub mod duty;
mod epoch;
mod errors;
mod evidence;
mod finality;
mod forks;
mod gathering;
mod gossip;
mod handover;
mod leader;
mod led_slots;
mod message;
mod meter;
mod nonces;
mod packet;
mod protocol;
mod pruning;
mod query;
mod readiness;
mod relay;
mod repair;
mod serve;
mod settings;
mod storage;
mod stranded;
mod succession;
mod survey;
mod time;
mod tree;
mod view;

pub use action::{Action, Event, Transmit};
pub use auth::{Authenticator, PairKey, pair_key};
pub use bits::Indices;
pub use cluster::{BadCluster, Cluster, MAX_BLOCK_BYTES, MAX_VALIDATORS, ValidatorFile};
pub use compute::{Compute, Direct};
pub use counters::{Counter, Counters};
pub use epoch::{BadEntry, Epoch, EpochDigest, EpochSpec, Member, Validator, ValidatorIndex};
pub use errors::{PublishError, RootError, RootStatus, StartError};
pub use handover::Handover;
pub use led_slots::LedSlots;
pub use message::{Ask, Message, Nonce};
pub use packet::{
    BadPacket, Body, ENVELOPE_BYTES, KeyPrefix, MAX_DATAGRAM_BYTES, Packet, Route, WIRE_VERSION,
};
pub use protocol::{Identity, Protocol};
pub use query::{Answer, Query};
pub use readiness::NotReady;
pub use settings::{BadSettings, Settings};
pub use storage::{BlockInfo, Recovered, Shelf, Write, WriteFailed};
pub use time::{SlotClock, Time, WallOffset};
pub use tree::{Forest, Tree};
pub use view::{SignedView, View, ViewNumber};
