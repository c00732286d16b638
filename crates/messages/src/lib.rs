//! Reliable, authenticated and encrypted messages between the nodes of a Kestrel Turbine cluster.
//!
//! A [`Messenger`] sends up to 16 MiB to a peer under a topic, or asks it and waits for the answer. A node's *peers* are the
//! validators if it is one, and its followers and upstreams. Messages travel by QUIC on the node's own UDP port, under its
//! transport key, and get what votes and shreds leave of its link.
//!
//! ```
//! use kestrel_messages::Messenger;
//! use kestrel_node::{Cluster, ClusterId, Config, Topic, Transport, Validator, ValidatorFile};
//!
//! # let address = std::net::UdpSocket::bind("127.0.0.1:0")?.local_addr()?;
//! # let key = kestrel_node::generate_key();
//! # let me = Validator::new(key.public(), 1, address);
//! # let cluster = Cluster::new(ValidatorFile::new(ClusterId([7; 32]), 0, vec![me]))?;
//! let node = Transport::start(Config::without_ledger(cluster, key))?;
//! let messenger = Messenger::of(&node)?;
//! let mut listener = messenger.listen(Topic(1))?;
//! kestrel_node::block_on(async {
//!     messenger.send(node.key(), Topic(1), "to any peer, or to oneself").await?;
//!     assert_eq!(listener.next().await?.bytes, "to any peer, or to oneself");
//!     Ok::<(), kestrel_messages::Error>(())
//! })?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! The calls work on any runtime or none, since one thread of the messenger's own does all the work.
//!
//! # Reading the source
//!
//! | module | what it decides |
//! | --- | --- |
//! | `limits` | every bound |
//! | `peers`, `successors`, `tls` | where a key is, and whose a connection is |
//! | `process`, `resets` | what a peer's restart does to its calls |
//! | `header`, `addresses`, `targets` | whose a datagram seems to be |
//! | `socket`, `lines`, `budget`, `congestion` | which datagrams are read first, and when one may leave |
//! | `dial`, `accept`, `silence` | when connections begin, fall silent and end |
//! | `wire`, `link`, `pool`, `room` | how one message crosses a stream, once there is memory and credit for it |
//! | `call`, `order`, `serve`, `inbox` | the two ends of a call, its order, and the queue of a topic |
//! | `votes` | which votes go on to followers |

mod accept;
mod addresses;
mod budget;
mod call;
mod congestion;
mod dial;
mod error;
mod header;
mod hub;
mod inbox;
mod limits;
mod lines;
mod link;
mod messenger;
mod order;
mod peers;
mod pool;
mod process;
mod resets;
mod room;
mod serve;
mod silence;
mod socket;
mod stats;
mod successors;
mod targets;
mod tls;
mod votes;
mod wire;

pub use error::Error;
pub use inbox::{Listener, Message, Question};
pub use limits::{MAX_LEADER_SLOTS, MAX_MESSAGE_BYTES};
pub use messenger::Messenger;
pub use stats::{Stats, TopicStats};
pub use votes::{PassedVote, PassedVotes};
#[doc(hidden)]
pub use {
    limits::{Bound, SHORT_BYTES},
    pool::{Held, Turns},
};
