//! The client's calls for votes.

use bytes::Bytes;
use kestrel_node::{Topic, Vote};
use kestrel_shred::PublicKey;
use tonic::{Status, Streaming};

use super::Client;
use super::streams::ended;
use crate::convert::name_bytes;
use crate::proto;

impl Client {
    /// Sends a small message to one member. It may be lost, and is delivered at most once.
    pub async fn send_vote(
        &self,
        to: PublicKey,
        topic: Topic,
        bytes: impl Into<Bytes>,
    ) -> Result<(), Status> {
        let (to, data) = (Some(name_bytes(to.0)), bytes.into());
        let request = self.request(proto::SendVoteRequest { to, topic: topic.0, data });
        self.stub().send_vote(request).await.map(drop)
    }

    /// The same, to every other member.
    pub async fn send_vote_to_all(
        &self,
        topic: Topic,
        bytes: impl Into<Bytes>,
    ) -> Result<(), Status> {
        let message = proto::SendVoteRequest { to: None, topic: topic.0, data: bytes.into() };
        self.stub().send_vote(self.request(message)).await.map(drop)
    }

    /// Reads the votes of `topic` that arrive from now on.
    pub async fn votes(&self, topic: Topic) -> Result<Votes, Status> {
        let request = self.request(proto::StreamVotesRequest { topic: topic.0 });
        Ok(Votes(self.stub().stream_votes(request).await?.into_inner()))
    }
}

/// The votes of one topic.
#[derive(Debug)]
pub struct Votes(Streaming<proto::Vote>);

impl Votes {
    /// The next vote. Cancel-safe.
    pub async fn next(&mut self) -> Result<Vote, Status> {
        self.0.message().await?.ok_or_else(ended)?.try_into()
    }
}
