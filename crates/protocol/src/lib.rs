//! Kestrel Turbine's protocol core: packets and time in, actions out.
//!
//! [`Protocol`] is one validator with no sockets, threads, disk or clock, so the real node and the
//! simulator drive the very same code. `docs/protocol.md` specifies what it does.
//!
//! Each module imports only from the modules above it in this table.
//!
//! | module | what it holds |
//! | --- | --- |
//! | `time`, `rate_limiter` | monotonic time, the slot clock, and the one rate limiter |
//! | `policy` | the constants of the control loop |
//! | `schedule` | when each slot is: by the wall clock, or as consensus opens it |
//! | `wire` | the formats of packets, messages and relay maps |
//! | `cluster` | the validators, their epochs and settings, and the authentication of each hop |
//! | `peer_table` | what a node tells its operator about its peers |
//! | `peers` | what probes have shown: confirmed addresses, round trips, liveness and loss |
//! | `tree` | who relays which shred to whom |
//! | `relay_record` | what the node has lately seen of the relays, kept only for its operator |
//! | `led_slots` | the record of the slots that this node may have signed |
//! | `gauge` | measuring what this node carries |
//! | `io` | what the parts read (`Env`) and produce (`Outputs`), and the store's contract |
//! | `signature_budget` | checking leaders' signatures, within a budget of failures for each peer |
//! | `chain` | completed blocks: forks, the root, pruning, and reports of missing slots |
//! | `equivocation` | keeping and spreading proofs that a leader signed two versions of a slot |
//! | `relay` | sending shreds on down their trees |
//! | `ingest` | collecting shreds into sets, and sets into blocks |
//! | `feedback` | probing, judging each slot, and what a node tells the leaders |
//! | `partners` | telling a few peers what this node lacks, and pushing them what they lack |
//! | `follow` | following through upstreams, and feeding followers |
//! | `repair` | asking peers for what the trees did not bring, and answering their requests |
//! | `readiness` | whether the node holds the named roots, and whether they are recent |
//! | `leader` | signing and sending this node's own blocks |
//! | `protocol` | [`Protocol`], which hands each packet, write result and timer to those parts |
//!
//! To follow a shred from the socket to the disk, start at `protocol/on_packet.rs`, and go on to
//! `protocol/on_write.rs`.

mod chain;
mod cluster;
mod equivocation;
mod feedback;
mod follow;
mod gauge;
mod ingest;
mod io;
mod leader;
mod led_slots;
mod partners;
mod paths;
mod peer_table;
mod peers;
mod policy;
mod protocol;
mod rate_limiter;
mod readiness;
mod relay;
mod relay_record;
mod repair;
mod schedule;
mod signature_budget;
mod time;
mod tree;
mod wire;

pub use cluster::auth::{Authenticator, NodeKeys, PathKeys};
pub use cluster::epoch::{
    BadEntry, Epoch, EpochDigest, EpochSpec, Member, Validator, ValidatorIndex,
};
pub use cluster::guests::{Precedence, guest_pair_key};
pub use cluster::horizon::Horizon;
pub use cluster::settings::{BadSettings, Settings};
pub use cluster::{
    BadCluster, Cluster, KEPT_EPOCHS, MAX_BLOCK_BYTES, MAX_VALIDATORS, ValidatorFile,
};
pub use equivocation::leaders::HeldProof;
pub use follow::upstreams::UPSTREAM_PATHS;
pub use follow::{FeedPolicy, FeedStatus};
pub use io::action::{Action, Event, Transmit};
pub use io::compute::{Compute, Uncached};
pub use io::counters::{Counter, Counters};
pub use io::errors::{
    NotCurrent, NotReady, OpenError, PublishError, RootError, RootStatus, SignerFault, StartError,
};
pub use io::query::{Answer, Query};
pub use io::storage::{
    BlockInfo, Dropped, Instructions, KEPT_WITNESSES, Recovered, RootedSigner, StoreReader,
    Unreadable, Write, WriteFailed,
};
pub use leader::forecast;
pub use led_slots::LedSlots;
pub use paths::check::{PathCheck, PathWidth};
pub use paths::report::PathReport;
pub use peer_table::{Contact, GuestRow, MemberRow, PeerTable, RelayStanding};
pub use policy::WATCH_BEFORE_SLOT;
pub use protocol::{Identity, Protocol};
pub use readiness::default_max_root_age;
pub use relay::forward::packets_owed;
pub use schedule::{Schedule, ScheduleKind};
pub use time::{SlotClock, Time, WallOffset};
pub use tree::duty;
pub use tree::summary::FirstWaveSummary;
pub use tree::{Child, Tree, WaveTrees, default_map};
pub use wire::feedback::{Ack, Bitmap, LANDMARKS, Position, RateCode, Report};
pub use wire::greeting::{Greeting, GreetingStep};
pub use wire::lease::{FeedPlace, Follow, MAX_DEPTH, Offer};
pub use wire::message::{Digests, Message, Probe, Request};
pub use wire::nonce::Nonce;
pub use wire::packet::{
    BadPacket, Body, ENVELOPE_BYTES, KeyPrefix, MAX_DATAGRAM_BYTES, Packet, PairKey, Route,
    WIRE_VERSION,
};
pub use wire::path_probe::PathProbe;
pub use wire::relay_map::{Assignment, RelayMap, RelayMapId, RelayMapPart, WaveShape};
pub use wire::shown::Shown;
pub use wire::shred_bitmap::ShredBitmap;
pub use wire::status::{BlockStatus, Need, Status};
pub use wire::trust::{AskEpoch, Decided, EpochName, EpochPart, UpstreamRoot};
