//! The gRPC status code for each of the node's errors, as the .proto lists them.

use kestrel_node::Error;
use kestrel_node::protocol::RootError;
use kestrel_protocol::{BadCluster, PublishError};
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::client::NO_BLOCK_KEY;

pub(super) fn refusal(error: Error) -> Status {
    Status::new(code(&error), error.to_string())
}

/// Marks the refusal of a call that has made no block which any node can complete.
pub(super) fn no_block(mut refusal: Status) -> Status {
    refusal.metadata_mut().insert(NO_BLOCK_KEY, MetadataValue::from_static("true"));
    refusal
}

fn code(error: &Error) -> Code {
    match error {
        Error::Publish(error) => publish_code(error),
        Error::Stopped
        | Error::DiskFault
        | Error::NotYetKnown(_)
        | Error::ArchiveDown(_)
        | Error::Rebuilding { .. } => Code::Unavailable,
        Error::WrongSlot(_) | Error::Root(RootError::WrongSlot(_)) => Code::InvalidArgument,
        Error::Root(_) | Error::RootRefused(_) | Error::Ambiguous(..) => Code::FailedPrecondition,
        Error::Epoch(
            BadCluster::EpochTaken(_) | BadCluster::EpochTooLate(_) | BadCluster::EpochMayEnd(_),
        ) => Code::FailedPrecondition,
        Error::Epoch(BadCluster::TooManyWaiting) => Code::ResourceExhausted,
        Error::Epoch(_) => Code::InvalidArgument,
        Error::Open(_) => Code::FailedPrecondition,

        Error::NotFound(_) => Code::NotFound,
        Error::BeforeStart { .. } => Code::OutOfRange,
        Error::Damaged(_) => Code::DataLoss,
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
        | PublishError::Deposed(_)
        | PublishError::TooEarly(_)
        | PublishError::TooLate(_)
        | PublishError::Unopened(_)
        | PublishError::NoSigningFloor
        | PublishError::BeforeStart(_) => Code::FailedPrecondition,
        PublishError::AlreadySigned(_) | PublishError::BelowSigningFloor { .. } => {
            Code::AlreadyExists
        }
        PublishError::BadParent | PublishError::TooLarge(_) => Code::InvalidArgument,
        PublishError::NotReady
        | PublishError::Signer(..)
        | PublishError::DiskFault
        | PublishError::DiskCrowded
        | PublishError::Backlog
        | PublishError::NotStored(_) => Code::Unavailable,
        PublishError::NotOpen(_) => Code::Aborted,
        _ => Code::Internal,
    }
}
