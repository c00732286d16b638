//! The gRPC status code for each of the node's errors, as the .proto lists them.

use kestrel_node::protocol::RootError;
use kestrel_node::{Error, TakeoverError, Transport, VoteError};
use kestrel_protocol::{BadCluster, PublishError};
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::client::{NO_BLOCK_KEY, RETRY_AFTER_KEY};

/// The longest message. It travels in a header, where it can take three times this, and clients refuse
/// headers of over 8 kB. An archive's error can hold a whole web page.
const MAX_MESSAGE_BYTES: usize = 1000;

pub(super) fn refusal(error: Error) -> Status {
    let message = error.to_string();
    let mut refusal =
        Status::new(code(&error), &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)]);
    if let Error::Vote(VoteError::OverShare(wait)) = error {
        refusal.metadata_mut().insert(RETRY_AFTER_KEY, (wait.as_millis() as u64 + 1).into());
    }
    refusal
}

/// The refusal for [`PublishError::NotReady`], with the cause from the node's status.
pub(super) async fn not_ready_to_lead(node: &Transport) -> Status {
    let plain = refusal(PublishError::NotReady.into());
    match node.status().await.map(|it| it.readiness) {
        Ok(Err(why)) => Status::new(
            plain.code(),
            format!(
                "this node has not been ready since it started, and does not lead until then: {why}"
            ),
        ),
        _ => plain,
    }
}

/// Marks the refusal of a call that has made no block which any node can complete.
pub(super) fn no_block(mut refusal: Status) -> Status {
    refusal.metadata_mut().insert(NO_BLOCK_KEY, MetadataValue::from_static("true"));
    refusal
}

fn code(error: &Error) -> Code {
    match error {
        Error::Publish(error) => publish_code(error),
        Error::Stopped | Error::DiskFault(_) | Error::NotYetKnown(_) | Error::ArchiveDown(_) => {
            Code::Unavailable
        }
        Error::WrongSlot(_)
        | Error::NoLane(_)
        | Error::NoSuchLane { .. }
        | Error::NoSuchSlot { .. }
        | Error::WrongLane { .. }
        | Error::Root(
            RootError::WrongSlot(_)
            | RootError::CutLength { .. }
            | RootError::TipInWrongLane { .. },
        ) => Code::InvalidArgument,
        Error::Root(_) | Error::RootRefused(_) | Error::Ambiguous(..) => Code::FailedPrecondition,
        Error::Epoch(
            BadCluster::EpochTaken(_)
            | BadCluster::EpochTooLate(_)
            | BadCluster::Overlap { .. }
            | BadCluster::LacksFeatures(_)
            | BadCluster::WrongStart { .. }
            | BadCluster::FixedSet,
        ) => Code::FailedPrecondition,
        Error::Epoch(BadCluster::TooManyWaiting) => Code::ResourceExhausted,
        Error::Epoch(_) | Error::BadParts => Code::InvalidArgument,
        Error::Open(_) | Error::Forget(_) | Error::NoLedger | Error::HasLedger => {
            Code::FailedPrecondition
        }
        Error::Takeover(TakeoverError::BadTicket) => Code::InvalidArgument,
        Error::Takeover(TakeoverError::Overtaken(_)) => Code::Aborted,
        Error::Takeover(TakeoverError::Unsaved(..)) => Code::Unavailable,
        Error::Takeover(_) => Code::FailedPrecondition,
        Error::Replaced => Code::Aborted,
        Error::Fetch(_) => Code::ResourceExhausted,

        Error::Vote(VoteError::TooLong(_)) => Code::InvalidArgument,
        Error::Vote(VoteError::OverShare(_)) => Code::ResourceExhausted,
        Error::Vote(_) => Code::FailedPrecondition,
        Error::NotFound(_) => Code::NotFound,
        Error::BeforeStart { .. } | Error::Forgotten(_) => Code::OutOfRange,
        Error::Damaged(_) | Error::DamagedProof(_) => Code::DataLoss,
        Error::Lagged | Error::LeftOut(_) | Error::TooManySubscribers => Code::ResourceExhausted,
        // That is `Error::Store`, and any error that the node gains later.
        _ => Code::Internal,
    }
}

#[warn(clippy::wildcard_enum_match_arm, reason = "each variant that exists must be mapped")]
fn publish_code(error: &PublishError) -> Code {
    match error {
        PublishError::NotLeader { .. }
        | PublishError::NoEpoch(_)
        | PublishError::TooEarly(_)
        | PublishError::TooLate(_)
        | PublishError::Unopened(_)
        | PublishError::NoSigningFloor
        | PublishError::StandsBy
        | PublishError::SpareWithoutBooking(_)
        | PublishError::BeforeStart(_) => Code::FailedPrecondition,
        PublishError::AlreadySigned(_) | PublishError::BelowSigningFloor { .. } => {
            Code::AlreadyExists
        }
        PublishError::BadParent
        | PublishError::TooLarge(_)
        | PublishError::WrongSize { .. }
        | PublishError::NotMember(_)
        | PublishError::TooManyServedFirst(_) => Code::InvalidArgument,
        PublishError::NotReady
        | PublishError::Signer(..)
        | PublishError::NotBooked(..)
        | PublishError::DiskFault
        | PublishError::Backlog
        | PublishError::OverCapacity(_)
        | PublishError::NotSent(_)
        | PublishError::NotStored(_) => Code::Unavailable,
        PublishError::TooManyExpected => Code::ResourceExhausted,
        PublishError::NotOpen(_) => Code::Aborted,
        _ => Code::Internal,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archives_error_page_does_not_make_a_refusal_too_large_for_a_client() {
        let refusal = refusal(Error::ArchiveDown("<p>€</p>".repeat(5000)));
        assert_eq!(refusal.code(), Code::Unavailable);
        let answer = refusal.into_http::<()>();
        assert!(answer.headers().values().map(|it| it.len()).sum::<usize>() < 4096);
    }
}
