//! Why a call failed.

use kestrel_node::{PublicKey, Topic};

use crate::limits::{MAX_LEADER_SLOTS, MAX_MESSAGE_BYTES, MAX_TOPICS};

/// Why a call failed. [`Self::may_be_delivered`] says whether sending again could deliver a message twice.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum Error {
    #[error("the message is {0} bytes, and may be at most {MAX_MESSAGE_BYTES}; split it")]
    TooLong(usize),
    #[error(
        "{0} is not a peer of this node: a validator reaches the other validators, and any node its \
         followers and upstreams"
    )]
    UnknownPeer(PublicKey),
    #[error(
        "{0} does not answer, so the message was not delivered; it may be down, cut off, or running \
         without messages"
    )]
    Unreachable(PublicKey),
    #[error("another key answers at the address of {0}, so the message was not delivered")]
    WrongKey(PublicKey),
    #[error("{0} does not know this node as a validator or a follower; it may lack an epoch")]
    Refused(PublicKey),
    #[error("nobody listens to topic {} at {}", .1.0, .0)]
    NobodyListening(PublicKey, Topic),
    #[error("the connection to {0} was lost, and the message may or may not have been delivered")]
    Interrupted(PublicKey),
    #[error("the listener at {0} has given the question no answer")]
    Unanswered(PublicKey),
    #[error("the leaders of 1 to {MAX_LEADER_SLOTS} slots can be addressed, and not those of {0}")]
    LeaderSlots(usize),
    #[error("no coming leader is known; add the next epoch, or open a slot")]
    NoLeader,
    #[error("{MAX_TOPICS} topics are being read, which is as many as a node allows")]
    TooManyTopics,
    #[error(
        "an upstream passes on the votes of as many topics as it allows; read fewer, or follow a validator"
    )]
    UpstreamFull,
    #[error("another listener has taken this topic over")]
    Replaced,
    #[error("the node has stopped")]
    Stopped,
}

impl Error {
    /// Whether the peer's listener may have got the message all the same.
    pub fn may_be_delivered(&self) -> bool {
        matches!(self, Self::Interrupted(_) | Self::Unanswered(_) | Self::Stopped)
    }

    /// A name for its kind, as metrics have it.
    pub fn reason(&self) -> &'static str {
        match self {
            Self::TooLong(_) => "too_long",
            Self::UnknownPeer(_) => "unknown_peer",
            Self::Unreachable(_) => "unreachable",
            Self::WrongKey(_) => "wrong_key",
            Self::Refused(_) => "refused",
            Self::NobodyListening(..) => "nobody_listening",
            Self::Interrupted(_) => "interrupted",
            Self::Unanswered(_) => "unanswered",
            Self::LeaderSlots(_) => "leader_slots",
            Self::NoLeader => "no_leader",
            Self::TooManyTopics => "too_many_topics",
            Self::UpstreamFull => "upstream_full",
            Self::Replaced => "replaced",
            Self::Stopped => "stopped",
        }
    }
}

pub fn check_length(bytes: &[u8]) -> Result<(), Error> {
    if bytes.len() > MAX_MESSAGE_BYTES { Err(Error::TooLong(bytes.len())) } else { Ok(()) }
}
