//! What a simulated node is charged for its work, in nanoseconds of one core or of its disk.
//!
//! The figures are fitted to measurements of a real node. `journal/simulated-costs.md` has those, and
//! says how close the fit is.

/// Nanoseconds since genesis in true time, or a span of them. Costs are finer than a microsecond.
pub(crate) type Nanos = i64;

/// One microsecond.
pub(crate) const MICRO: Nanos = 1_000;

/// Taking one packet from the socket, checking it and handing it on.
pub(crate) const RECEIVE: Nanos = 3_600;
/// Choosing, sealing and queueing one packet, which only the packet thread can do.
pub(crate) const SEAL: Nanos = 600;
/// The kernel's work for one batch: the packets of one length that go to one peer at once.
pub(crate) const SEND_BATCH: Nanos = 3_400;
/// Its work for each packet of the batch.
pub(crate) const SEND: Nanos = 800;
/// Checking one signature.
pub(crate) const VERIFY: Nanos = 40 * MICRO;
/// Rebuilding a set, for each of its shreds.
pub(crate) const REBUILD: Nanos = 550;
/// Searching a set for garbled payloads, for each payload that is held.
pub(crate) const LOCATE_ERRORS: Nanos = 1_500;
/// Coding a set and hashing its tree, for each of its shreds.
pub(crate) const ENCODE: Nanos = 800;
/// Laying out a slot's trees, for each validator.
pub(crate) const TREES: Nanos = 200;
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
/// A turn stops reading the socket after this long, as a real one does after so many packets.
pub(crate) const LONGEST_READ: Nanos = 10_000 * MICRO;
/// The packet thread sends a turn's packets itself if they make no more batches than this.
pub(crate) const INLINE_BATCHES: usize = 100;
/// Otherwise they go to a thread on each of the other cores, up to this many.
pub(crate) const MOST_SEND_THREADS: Nanos = 8;
/// A packet that would wait longer than this for them is dropped.
pub(crate) const SEND_BACKLOG: Nanos = 100_000 * MICRO;
