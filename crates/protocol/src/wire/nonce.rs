//! The number that ties a reply to its request.

use crate::time::Time;

/// Names a request or a probe, and is repeated in the reply.
///
/// It is the sender's clock when it asked, made unique. So the receiver can tell a fresh request
/// from a replayed one, and the sender can time the round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Nonce(pub u64);

impl Nonce {
    /// The nonce of a request that is made at `time`.
    pub const fn at(time: Time) -> Self {
        Self(time.0)
    }

    /// When the request was made, by its sender's clock.
    pub const fn time(self) -> Time {
        Time(self.0)
    }
}
