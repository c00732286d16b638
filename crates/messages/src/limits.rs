//! The bounds of what a peer, a stranger or the client can make a messenger hold. `docs/threat-model.md` adds them up.

use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// The most bytes in a message, a question or an answer.
pub const MAX_MESSAGE_BYTES: usize = 16 * MIB;

/// The most slots whose leaders one call may address.
pub const MAX_LEADER_SLOTS: usize = 64;

/// A *short* message is sent at once. A longer one first asks for room, which costs a round trip.
pub const SHORT_BYTES: usize = 64 * KIB;

/// No message takes less room than this, which bounds their number too.
pub const LEAST_CHARGED_BYTES: usize = 512;

/// Every datagram fits the least MTU of IPv6, and so any tunnel.
pub const DATAGRAM_BYTES: u16 = 1280 - 48;

/// What a peer may send on one connection beyond the long messages for which it has been given room.
pub const CONNECTION_WINDOW: usize = 4 * SHORT_BYTES;

/// What one message may have under way. Under heavy loss, much more would leave more gaps than quinn keeps track of.
pub const STREAM_WINDOW: usize = 4 * MIB;

/// The most topics that may have a listener.
pub const MAX_TOPICS: usize = 64;

/// The connections that one peer may have dialled. The second is for a peer that has restarted or moved.
pub const CONNECTIONS_PER_PEER: usize = 2;

/// Each end speaks after this long. That shows a slow peer to be alive, and soon finds a restart or the end of a cut.
pub const KEEP_ALIVE: Duration = Duration::from_secs(1);

/// A peer that has been silent for this long is taken for dead.
pub const SILENCE: Duration = Duration::from_secs(10);

/// How long a key that is not a peer's gets to become one, since the roster lags a little behind the node.
pub const ROSTER_LAG: Duration = Duration::from_millis(500);

/// How long a peer may hold room for an unfinished message: for a short one while nothing else comes either, and for any.
pub const SHORT_PATIENCE: Duration = Duration::from_secs(60);
pub const LONG_PATIENCE: Duration = Duration::from_secs(600);

/// A sender is *slow* once one of its bodies has kept its room waiting this long, and for [`LONG_PATIENCE`] after that.
pub const PROMPT: Duration = Duration::from_secs(15);

/// Slow senders' unfinished bodies leave one part in this many of the room to the others.
pub const PROMPT_PART: usize = 4;

/// The calls to the leaders that may wait for one that is silent.
pub const CALLS_TO_A_SILENT_LEADER: usize = 64;

/// While validators want all of something, followers get one part in this many.
pub const GUESTS_PART: u32 = 8;

/// Who yields to whom, the last to yield first. Each class has its own part of every bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    Member,
    /// A follower or an upstream.
    Guest,
    /// An address at which no peer is known to be.
    Stranger,
}

/// How much of something one peer may hold, and how much its whole class.
#[derive(Clone, Copy)]
pub struct Bound {
    /// For one.
    pub each: usize,
    /// For all together.
    pub all: usize,
}

const fn bound(each: usize, all: usize) -> Bound {
    Bound { each, all }
}

/// By [`Class`]: the connections' datagrams that wait to be read, and the others, which begin or reset one.
pub const QUEUED_DATAGRAMS: [usize; 3] = [12_288, 3072, 256];
pub const QUEUED_OPENINGS: [usize; 3] = [1024, 256, 256];

/// By [`Class`]: the handshakes under way from one proven address, and from all.
pub const HANDSHAKES: [Bound; 3] = [bound(2, 256), bound(2, 64), bound(4, 32)];

/// The handshakes under way with peers' addresses that are not proven. Beyond them, proving one costs a round trip.
pub const UNPROVEN_HANDSHAKES: usize = 16;

/// A handshake holds its place for at least this long, which bounds their rate too.
pub const LEAST_HANDSHAKE: Duration = Duration::from_millis(100);

/// By [`Class`]: the calls that may be open on one connection.
pub const STREAMS: [u32; 2] = [1024, 512];

/// The calls that a node has open on one connection, for the short or the long messages of one topic and for all. The first
/// have streams of their own, which stalled topics cannot use up. The further ones are by [`Class`].
pub const FIRST_CALLS: Bound = bound(2, 2 * MAX_TOPICS);
pub const FURTHER_CALLS: [Bound; 2] = [bound(126, 700), bound(126, 250)];

/// By [`Class`]: the bytes of one topic's short and long messages that are arriving or unread.
pub const SHORT_ROOM: [Bound; 2] = [bound(512 * KIB, 64 * MIB), bound(256 * KIB, 16 * MIB)];
pub const LONG_ROOM: [Bound; 2] = [bound(32 * MIB, 256 * MIB), bound(16 * MIB, 64 * MIB)];

/// By [`Class`]: the questions of one topic that await an answer, or whose answer has yet to be delivered.
pub const QUESTIONS: [Bound; 2] = [bound(16, 1024), bound(4, 64)];

/// An answer this short frees its question's place at once, since the number of streams bounds those well enough.
pub const TINY_ANSWER_BYTES: usize = 2 * KIB;

/// The votes that may wait for one follower's topic, or for one reader.
pub const QUEUED_VOTES: usize = 4096;

const _: () = assert!(SHORT_ROOM[1].each >= SHORT_BYTES && LONG_ROOM[1].each >= MAX_MESSAGE_BYTES);

/// Quinn announces free streams only once they are over an eighth of all. Each topic of votes takes one too.
const fn leaves_streams_free(class: usize) -> bool {
    FIRST_CALLS.all + FURTHER_CALLS[class].all + MAX_TOPICS < STREAMS[class] as usize * 7 / 8
}

const _: () = assert!(leaves_streams_free(0) && leaves_streams_free(1));
