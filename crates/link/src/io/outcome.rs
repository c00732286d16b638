//! What became of a packet. Each outcome is counted under the [`Counter`] of the same name, with
//! `Packet` before it, and is described there.

use crate::io::counters::Counter;

/// How a packet was of use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Accepted {
    ShredNew,
    ShredParked,
    Unopened,
    ShredRepaired,
    Evidence,
    Message,
    /// A higher layer has been given the packet, and its outcome is counted later.
    PassedUp,
}

impl Accepted {
    pub(crate) fn counter(self) -> Option<Counter> {
        Some(match self {
            Self::ShredNew => Counter::PacketShredNew,
            Self::ShredParked => Counter::PacketShredParked,
            Self::ShredRepaired => Counter::PacketShredRepaired,
            Self::Unopened => Counter::PacketUnopened,
            Self::Evidence => Counter::PacketEvidence,
            Self::Message => Counter::PacketMessage,
            Self::PassedUp => return None,
        })
    }
}

/// Why a packet was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropReason {
    ShredSpare,
    ShredLate,
    ShredNotFromParent,
    ShredFromGarbler,
    Early,
    NoEpoch,
    ShredOtherVersion,
    ShredOutsideRule,
    Unsolicited,
    Replayed,
    OverBudget,
    GuestRefused,
    NotLeader,
    BadSignature,
    Unauthenticated,
    Malformed,
    UnknownFrame,
}

impl From<DropReason> for Counter {
    fn from(outcome: DropReason) -> Self {
        match outcome {
            DropReason::ShredSpare => Self::PacketShredSpare,
            DropReason::ShredLate => Self::PacketShredLate,
            DropReason::ShredNotFromParent => Self::PacketShredNotFromParent,
            DropReason::ShredFromGarbler => Self::PacketShredFromGarbler,
            DropReason::Early => Self::PacketEarly,
            DropReason::NoEpoch => Self::PacketNoEpoch,
            DropReason::ShredOtherVersion => Self::PacketShredOtherVersion,
            DropReason::ShredOutsideRule => Self::PacketShredOutsideRule,
            DropReason::Unsolicited => Self::PacketUnsolicited,
            DropReason::Replayed => Self::PacketReplayed,
            DropReason::OverBudget => Self::PacketOverBudget,
            DropReason::GuestRefused => Self::PacketGuestRefused,
            DropReason::NotLeader => Self::PacketNotLeader,
            DropReason::BadSignature => Self::PacketBadSignature,
            DropReason::Unauthenticated => Self::PacketUnauthenticated,
            DropReason::Malformed => Self::PacketMalformed,
            DropReason::UnknownFrame => Self::PacketUnknownFrame,
        }
    }
}
