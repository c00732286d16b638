//! The client's calls for votes.

use bytes::Bytes;
use kestrel_link::time::Time;
use kestrel_link::votes::{ReceivedVote, VoteError};
use kestrel_link::wire::vote::{Topic, VoteBody};
use kestrel_shred::PublicKey;

use crate::protocol::Protocol;

impl Protocol {
    /// Sends a vote to the validator `to`, or else to every other member of the running epoch (V1).
    pub fn send_vote(
        &mut self,
        now: Time,
        to: Option<PublicKey>,
        topic: Topic,
        bytes: Bytes,
    ) -> Result<(), VoteError> {
        self.advance_to(now);
        self.votes.send(&self.env, &mut self.out, to, VoteBody { topic, bytes })
    }

    /// The next vote that has arrived. Drain these after each batch of inputs.
    pub fn poll_vote(&mut self) -> Option<ReceivedVote> {
        self.votes.poll()
    }
}
