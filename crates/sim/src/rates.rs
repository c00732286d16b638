//! What a simulated node is charged for its work, in nanoseconds of one core or of its disk.
//!
//! `journal/simulated-costs.md` says where each figure comes from, and how close the result is to real
//! processes.

/// Nanoseconds since genesis in true time, or a span of them. Costs are finer than a microsecond.
pub(crate) type Nanos = i64;

/// One microsecond.
pub(crate) const MICRO: Nanos = 1_000;

/// Waking the packet thread for a turn, with cold caches, and running its timers.
pub(crate) const TURN: Nanos = 30 * MICRO;
/// Taking one packet from the socket.
pub(crate) const READ: Nanos = 1_200;
/// Checking it and handing it on.
pub(crate) const HANDLE: Nanos = 1_600;
/// Choosing and queueing one packet, whichever thread then sends it.
pub(crate) const QUEUE: Nanos = 200;
/// Sending a batch, which is a turn's packets of one length for one peer.
pub(crate) const SEND_BATCH: Nanos = 4_000;
/// Sealing and sending each packet in it.
pub(crate) const SEND: Nanos = 750;
/// Checking one signature.
pub(crate) const VERIFY: Nanos = 40 * MICRO;
/// Rebuilding a set, for each of its shreds.
pub(crate) const REBUILD: Nanos = 440;
/// Searching a set for garbled payloads, for each payload that is held.
pub(crate) const LOCATE_ERRORS: Nanos = 1_500;
/// Coding a set and hashing its tree, for each of its shreds.
pub(crate) const ENCODE: Nanos = 450;
/// Laying out a slot's trees, for each validator.
pub(crate) const TREES: Nanos = 100;
/// Agreeing on a key with one peer.
pub(crate) const PAIR_KEY: Nanos = 40 * MICRO;
/// Starting a process and opening its store.
pub(crate) const START: Nanos = 50_000 * MICRO;

/// Writing or reading a KiB.
pub(crate) const DISK_KIB: Nanos = 500;
/// Making a batch of writes durable.
pub(crate) const SYNC: Nanos = 2_000 * MICRO;
/// Passing a query to the thread that reads, and its answer back.
pub(crate) const QUERY: Nanos = 50 * MICRO;

/// The packets that a socket holds for a node that is not reading.
pub(crate) const SOCKET_PACKETS: usize = 3_640;
/// A turn stops reading the socket after this long, as a real one does after so many packets. Only
/// a slowed node takes so long over a full socket.
pub(crate) const LONGEST_READ: Nanos = 10_000 * MICRO;
/// Another thread reads the socket once packets have run [`HEAVY_LEAD`] ahead of one in this time, and until they have
/// fallen back. They count as at most [`LONGEST_LEAD`] ahead.
pub(crate) const HEAVY_SPACING: Nanos = 8 * MICRO;
pub(crate) const HEAVY_LEAD: Nanos = 10_000 * MICRO;
pub(crate) const LONGEST_LEAD: Nanos = 50_000 * MICRO;
/// The packet thread sends a turn's packets itself if that takes no longer than this.
pub(crate) const OWN_SENDING: Nanos = 375 * MICRO;
/// The same while another thread reads.
pub(crate) const HAND_OVER: Nanos = 20 * MICRO;
/// Otherwise they are sent by one thread for each other core, up to this many.
pub(crate) const MOST_SEND_THREADS: Nanos = 8;
/// A packet that would wait longer than this for them is dropped.
pub(crate) const SEND_BACKLOG: Nanos = 100_000 * MICRO;
