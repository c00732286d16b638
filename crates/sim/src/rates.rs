//! What a simulated node is charged for its work, in nanoseconds of one core or of its disk.
//!
//! `journal/simulator.md` says where each figure comes from, and how close the result is to real
//! processes.

/// Nanoseconds since genesis in true time, or a span of them. Costs are finer than a microsecond.
pub(crate) type Nanos = i64;

/// One microsecond.
pub(crate) const MICRO: Nanos = 1_000;

/// Taking one packet from the socket, hashing it, checking its MAC and handing it on.
pub(crate) const RECEIVE: Nanos = 1_500;
/// Sealing and sending one packet.
pub(crate) const SEND: Nanos = 1_700;
/// Checking one signature.
pub(crate) const VERIFY: Nanos = 40 * MICRO;
/// Rebuilding a set, for each of its shreds.
pub(crate) const REBUILD: Nanos = 550;
/// Searching a set for garbled payloads, for each payload that is held.
pub(crate) const LOCATE_ERRORS: Nanos = 1_500;
/// Coding a set and hashing its tree, for each of its shreds.
pub(crate) const ENCODE: Nanos = 450;
/// Handing a job to a worker thread, and taking its result.
pub(crate) const HAND_OUT: Nanos = 4 * MICRO;
/// The delay until a sleeping worker thread runs.
pub(crate) const WAKE_WORKER: Nanos = 50 * MICRO;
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
/// The packets of one turn that the packet thread sends itself.
pub(crate) const INLINE_SENDS: usize = 256;
/// A node sends the rest on one thread for each core, up to this many.
pub(crate) const MOST_SEND_THREADS: Nanos = 8;
/// A packet that would wait longer than this for them is dropped.
pub(crate) const SEND_BACKLOG: Nanos = 100_000 * MICRO;
