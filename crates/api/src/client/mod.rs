//! A typed client of one node. The .proto says what each call promises, and how it can fail.
//!
//! Every failure is a [`Status`], and a node that cannot be reached, or whose connection breaks, gives
//! `UNAVAILABLE`. The client never retries a call and never times one out, because only the caller knows how long an answer is worth
//! waiting for.
//!
//! ```no_run
//! use kestrel_api::client::{Client, Event, Target};
//!
//! # async fn follow() -> Result<(), kestrel_api::Status> {
//! let client = Client::connect(&Target::new("unix:/run/kestrel/api.sock")).await?;
//! let mut events = client.subscribe(None).await?;
//! loop {
//!     if let Event::Connected(block) = events.next().await?.event {
//!         let bytes = client.block(block.slot, Some(block.id)).await?.read_to_end().await?;
//!         println!("{block}: {} bytes", bytes.len());
//!     }
//! }
//! # }
//! ```

mod answers;
mod blocks;
mod connection;
mod messages;
mod streams;
mod trust;
mod turns;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
pub use kestrel_messages::PassedVote;
use kestrel_node::{Block, Delivery, ForgetError, Topic};
use kestrel_protocol::{BlockInfo, EpochSpec, HeldProof, PeerTable, PeersTime, Term, Time};
use kestrel_shred::{BlockId, BlockRef, Lane, PublicKey, Slot};
use tokio::net::lookup_host;
use tokio::sync::mpsc;
use tokio_stream::StreamExt;
use tokio_stream::wrappers::ReceiverStream;
use tonic::codegen::http::uri::Authority;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tonic::{Request, Status};

pub use self::answers::{Event, Forks, LaneStatus, NodeStatus, Piece, TimedEvent};
pub use self::blocks::{BlockRange, BlockRequests, Deliveries};
use self::connection::Connection;
pub use self::messages::{Listener, Message, PassedVotes, retry_after, was_not_delivered};
pub(crate) use self::messages::{NOT_DELIVERED_KEY, RETRY_AFTER_KEY};
pub use self::streams::{BlockReader, ByteStream, Publisher, SignRequests, Subscription, Votes};
use self::turns::Turns;
use crate::convert::{given, keys, name_bytes};
use crate::proto;
use crate::proto::turbine_client::TurbineClient;
use crate::token::Token;

/// The largest HTTP/2 frame that the client accepts, and the node on a Unix socket. With the default of 16 KiB, the
/// node would spend CPU time on many frames for each set of a block.
pub(crate) const MAX_FRAME_BYTES: u32 = 512 << 10;

/// How much of its answers a connection may have unread: the most that HTTP/2 allows. Each stream has a
/// window of 2 MiB, which bounds the memory. If those could fill this one, a few streams that are not
/// being read would hold up every other answer.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;

/// How often an idle TCP connection is probed. A stream that only waits, as a signer's does, would
/// otherwise never learn that the node's machine has restarted.
const KEEPALIVE: Duration = Duration::from_secs(5);

/// How long a TCP connection may take to open. The kernel would go on for minutes, with up to a minute between its
/// tries, and so be that late when the path has mended.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// The metadata by which a node says that a failed `Publish` has made no block.
pub(crate) const NO_BLOCK_KEY: &str = "kestrel-no-block";

/// Whether the node says that a publication which ended in `failure` has made no block, so that its bytes
/// may be published again. After any other failure, such as a broken connection, the block may exist.
pub fn made_no_block(failure: &Status) -> bool {
    failure.metadata().contains_key(NO_BLOCK_KEY)
}

/// How to reach a node.
#[derive(Clone, Debug)]
pub struct Target {
    /// `HOST:PORT` or `unix:PATH`.
    pub address: String,
    /// The node's token. Over loopback TCP, the calls that change the node need it. Beyond
    /// loopback, every call does.
    pub token: Option<Token>,
    /// The node's PEM certificate, or that of the authority which signed it. If it is set, the
    /// client uses TLS.
    pub authority: Option<Vec<u8>>,
}

impl Target {
    /// A target with no token and no TLS.
    pub fn new(address: impl ToString) -> Self {
        Self { address: address.to_string(), token: None, authority: None }
    }

    fn is_well_formed(&self) -> bool {
        match self.address.strip_prefix("unix:") {
            Some(path) => !path.is_empty(),
            None => (self.address.parse::<Authority>())
                .is_ok_and(|it| !it.host().is_empty() && it.port().is_some()),
        }
    }

    /// The addresses to try. A token in the clear must stay off the network, where no node takes one. So its
    /// target's name is resolved here, once: a later connection would not check what the name has come to mean.
    async fn addresses(&self) -> Result<Vec<String>, Status> {
        let Self { address, token, authority } = self;
        if token.is_none() || authority.is_some() || address.starts_with("unix:") {
            return Ok(vec![address.clone()]);
        }
        let is_local = |ip: IpAddr| ip.is_loopback() || ip.is_unspecified();
        let found = Vec::from_iter(lookup_host(address).await.map_err(|it| self.unreachable(&it))?);
        if !found.iter().all(|it| is_local(it.ip().to_canonical())) {
            let why = format!("{address} is beyond loopback, where the token needs TLS");
            return Err(Status::invalid_argument(why));
        }
        Ok(found.iter().map(ToString::to_string).collect())
    }

    fn unreachable(&self, error: &dyn std::error::Error) -> Status {
        let cause = std::iter::successors(Some(error), |error| error.source()).last();
        let (address, cause) = (&self.address, cause.unwrap_or(error));
        Status::unavailable(format!("cannot reach a node at {address}: {cause}"))
    }

    async fn connect(
        &self,
        address: String,
    ) -> Result<(Endpoint, Channel), tonic::transport::Error> {
        let endpoint = match &self.authority {
            _ if address.starts_with("unix:") => Endpoint::from_shared(address)?,
            None => Endpoint::from_shared(format!("http://{address}"))?,
            Some(pem) => Endpoint::from_shared(format!("https://{address}"))?
                .tls_config_with_verifier(ClientTlsConfig::new(), trust::verifier(pem))?,
        };
        let endpoint =
            endpoint.tcp_keepalive(Some(KEEPALIVE)).tcp_keepalive_interval(Some(KEEPALIVE));
        let endpoint = endpoint.connect_timeout(CONNECT_TIMEOUT);
        let endpoint = endpoint.initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let endpoint = endpoint.max_frame_size(MAX_FRAME_BYTES);
        endpoint.connect().await.map(|channel| (endpoint, channel))
    }
}

/// A connection to a node. Clones share it, and it connects again after the node restarts.
#[derive(Clone, Debug)]
pub struct Client {
    channel: Channel,
    token: Option<Token>,
    lane: Option<u32>,
    turns: Arc<Turns>,
}

impl Client {
    /// Connects, on the current tokio runtime. A malformed address gives `INVALID_ARGUMENT`, and so does
    /// a token for an address beyond loopback without TLS.
    pub async fn connect(target: &Target) -> Result<Self, Status> {
        if !target.is_well_formed() {
            let why =
                format!("{:?} is neither HOST:PORT, with no scheme, nor unix:PATH", target.address);
            return Err(Status::invalid_argument(why));
        }
        let mut failure = Status::unavailable(format!("{} has no address", target.address));
        for address in target.addresses().await? {
            match target.connect(address).await {
                Ok((endpoint, channel)) => {
                    let (token, turns) =
                        (target.token.clone(), Turns::new(endpoint, channel.clone()).into());
                    return Ok(Self { channel, token, lane: None, turns });
                }
                Err(why) => failure = target.unreachable(&why),
            }
        }
        Err(failure)
    }

    /// A client for one lane, on the same connection. With several lanes, each call that names a slot needs
    /// one. Its events, bytes, forks, proofs, leaders and status are those of its lane.
    pub fn lane(&self, lane: Lane) -> Self {
        Self { lane: Some(lane.0.into()), ..self.clone() }
    }

    /// The connection itself, for the health and reflection services or the generated stubs.
    pub fn channel(&self) -> Channel {
        self.channel.clone()
    }

    /// Publishes a whole block, and returns once it is sent and stored. See [`made_no_block`] before
    /// trying again.
    pub async fn publish(
        &self,
        slot: Slot,
        parent: Option<BlockRef>,
        bytes: impl Into<Bytes>,
    ) -> Result<BlockRef, Status> {
        let bytes = bytes.into();
        let mut publisher = self.begin_block_of_size(slot, parent, bytes.len());
        publisher.append(bytes).await?;
        publisher.finish().await
    }

    /// Like [`Self::publish`], but it returns as soon as the block is signed.
    pub async fn broadcast(
        &self,
        slot: Slot,
        parent: Option<BlockRef>,
        bytes: impl Into<Bytes>,
    ) -> Result<BlockRef, Status> {
        let bytes = bytes.into();
        let len = Some(bytes.len());
        let mut publisher =
            Publisher::begin(self.stub(), self.token.as_ref(), slot, self.lane, parent, len, true);
        publisher.append(bytes).await?;
        publisher.finish().await
    }

    /// Starts to publish a block whose bytes are still to come, up to 1.5 s before its slot. If the
    /// node refuses the block, one of the publisher's later calls returns the error.
    pub fn begin_block(&self, slot: Slot, parent: Option<BlockRef>) -> Publisher {
        Publisher::begin(self.stub(), self.token.as_ref(), slot, self.lane, parent, None, false)
    }

    /// The same for a block that will have exactly `len` bytes. If that is too many, it is refused before any of it is
    /// signed, with the size that fits, and the slot may be begun again.
    pub fn begin_block_of_size(
        &self,
        slot: Slot,
        parent: Option<BlockRef>,
        len: usize,
    ) -> Publisher {
        Publisher::begin(
            self.stub(),
            self.token.as_ref(),
            slot,
            self.lane,
            parent,
            Some(len),
            false,
        )
    }

    /// Follows the node's events, after a replay from the slot `from`, if one is given.
    pub async fn subscribe(&self, from: Option<Slot>) -> Result<Subscription, Status> {
        self.replay(from.map(|slot| slot.0), None).await
    }

    /// The same, after a replay of each lane from its own tip in `cut`.
    pub async fn subscribe_from_cut(
        &self,
        cut: &[Option<BlockId>],
    ) -> Result<Subscription, Status> {
        self.replay(None, Some(cut.into())).await
    }

    async fn replay(
        &self,
        from_slot: Option<u64>,
        from_cut: Option<proto::Cut>,
    ) -> Result<Subscription, Status> {
        let request =
            self.request(proto::SubscribeRequest { from_slot, from_cut, lane: self.lane });
        Ok(Subscription(self.stub().subscribe(request).await?.into_inner()))
    }

    /// Follows the verified bytes of blocks as they arrive.
    pub async fn follow_bytes(&self) -> Result<ByteStream, Status> {
        let request = self.request(proto::StreamBytesRequest { lane: self.lane });
        Ok(ByteStream(self.stub().stream_bytes(request).await?.into_inner()))
    }

    /// Opens a completed block for reading. Without an `id`, this opens the slot's rooted block, or
    /// else its only completed version.
    pub async fn block(&self, slot: Slot, id: Option<BlockId>) -> Result<BlockReader, Status> {
        let id = id.map(|id| name_bytes(id.0)).unwrap_or_default();
        let request =
            self.request(proto::GetBlockRequest { lane: self.lane, slot: Some(slot.0), id });
        BlockReader::open(self.stub().get_block(request).await?.into_inner()).await
    }

    /// Reads each block that the node verifies from now on, from its memory.
    pub async fn deliveries(&self) -> Result<Deliveries, Status> {
        let request = self.request(proto::StreamBlocksRequest { lane: self.lane });
        Ok(Deliveries::new(self.stub().stream_blocks(request).await?.into_inner()))
    }

    /// Waits for the block with this id. The node asks its peers for it if need be. Up to 1,024 such calls are made at
    /// once, and further ones wait for their turns.
    pub async fn fetch_block(&self, id: BlockId) -> Result<Block, Status> {
        let turn = self.turns.take_for_fetch().await;
        let request =
            self.request(proto::FetchBlockRequest { lane: self.lane, id: name_bytes(id.0) });
        let parts = stub(turn.channel()).fetch_block(request).await?.into_inner();
        match Deliveries::new(parts).next().await? {
            Delivery::Block(block) => Ok(block),
            Delivery::Missed { .. } => Err(streams::ended()),
        }
    }

    /// Lets peers fetch from the caller's own store, through a node that has no ledger.
    pub async fn block_requests(&self) -> Result<BlockRequests, Status> {
        let (answers, queue) = mpsc::channel(1);
        let requests = self.stub().serve_blocks(self.request(ReceiverStream::new(queue))).await?;
        Ok(BlockRequests { requests: requests.into_inner(), answers })
    }

    /// Reads the rooted blocks from slot `first` to slot `last`, or to the root if that is `None`.
    pub async fn blocks(&self, first: Slot, last: Option<Slot>) -> Result<BlockRange, Status> {
        let range = proto::GetBlocksRequest {
            first_slot: first.0,
            last_slot: last.map(|it| it.0),
            lane: self.lane,
        };
        let messages = self.stub().get_blocks(self.request(range)).await?.into_inner();
        Ok(BlockRange::new(messages))
    }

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
        let request =
            self.request(proto::StreamVotesRequest { topic: topic.0, from_upstreams: false });
        Ok(Votes(self.stub().stream_votes(request).await?.into_inner()))
    }

    /// Finalizes a block. True if it is durably rooted; false if it must be fetched first. An id alone
    /// names a block too: `id.into()`.
    pub async fn set_root(&self, block: BlockRef) -> Result<bool, Status> {
        let request = self.request(proto::SetRootRequest {
            cut: None,
            block: Some(given(block)),
            last: false,
        });
        Ok(self.stub().set_root(request).await?.into_inner().rooted)
    }

    /// Like `set_root`, and takes back the later roots that the node is still fetching. `None` says that
    /// no block is final yet.
    pub async fn set_last_root(&self, block: Option<BlockRef>) -> Result<bool, Status> {
        let request =
            self.request(proto::SetRootRequest { cut: None, block: block.map(given), last: true });
        Ok(self.stub().set_root(request).await?.into_inner().rooted)
    }

    /// Makes a block the first root of a node that joins late. The result is as for `set_root`.
    pub async fn start_from(&self, block: BlockRef) -> Result<bool, Status> {
        let request =
            self.request(proto::StartFromRequest { cut: None, block: Some(given(block)) });
        Ok(self.stub().start_from(request).await?.into_inner().rooted)
    }

    /// Finalizes one tip for each lane. `None` stands for a lane that has no final block yet. The result is as
    /// for `set_root`.
    pub async fn set_cut(&self, cut: &[Option<BlockId>]) -> Result<bool, Status> {
        self.name_cut(cut, false).await
    }

    /// Like `set_last_root`, for a cut.
    pub async fn set_last_cut(&self, cut: &[Option<BlockId>]) -> Result<bool, Status> {
        self.name_cut(cut, true).await
    }

    async fn name_cut(&self, cut: &[Option<BlockId>], last: bool) -> Result<bool, Status> {
        let request =
            self.request(proto::SetRootRequest { block: None, cut: Some(cut.into()), last });
        Ok(self.stub().set_root(request).await?.into_inner().rooted)
    }

    /// Like `start_from`, for a cut.
    pub async fn start_from_cut(&self, cut: &[Option<BlockId>]) -> Result<bool, Status> {
        let request = self.request(proto::StartFromRequest { block: None, cut: Some(cut.into()) });
        Ok(self.stub().start_from(request).await?.into_inner().rooted)
    }

    /// Asks a node that joined late to fetch the blocks from `slot` on that are before its start.
    pub async fn fill_from(&self, slot: Slot) -> Result<(), Status> {
        self.stub().fill_from(self.request(proto::FillFromRequest { slot: slot.0 })).await.map(drop)
    }

    /// Has the node durably delete the blocks before the final `slot`, but for each lane's root. That covers all
    /// lanes, so a client [for one](Self::lane) of several is refused.
    pub async fn forget_before(&self, slot: Slot) -> Result<(), Status> {
        if self.lane.is_some() && !self.status().await?.lane_count().is_one() {
            return Err(Status::invalid_argument(ForgetError::OneLane.to_string()));
        }
        let request = self.request(proto::ForgetBeforeRequest { slot: slot.0 });
        self.stub().forget_before(request).await.map(drop)
    }

    /// Asks the node to get one version from its peers, without rooting it.
    pub async fn fetch(&self, block: BlockRef) -> Result<(), Status> {
        let request =
            self.request(proto::FetchRequest { lane: self.lane, block: Some(given(block)) });
        self.stub().fetch(request).await.map(drop)
    }

    /// Waits until the block with this id is complete. The node fetches it if need be.
    pub async fn await_block(&self, id: BlockId) -> Result<BlockInfo, Status> {
        let request =
            self.request(proto::AwaitBlockRequest { lane: self.lane, id: name_bytes(id.0) });
        self.stub().await_block(request).await?.into_inner().try_into()
    }

    /// Opens the completed block with this id for reading.
    pub async fn block_by_id(&self, id: BlockId) -> Result<BlockReader, Status> {
        let message = proto::GetBlockRequest { lane: self.lane, slot: None, id: name_bytes(id.0) };
        BlockReader::open(self.stub().get_block(self.request(message)).await?.into_inner()).await
    }

    /// Starts `slot` at the node and names its leader, in a cluster whose slots follow consensus.
    pub async fn open_slot(&self, slot: Slot, leader: PublicKey) -> Result<(), Status> {
        let message =
            proto::OpenSlotRequest { lane: self.lane, slot: slot.0, leader: name_bytes(leader.0) };
        self.stub().open_slot(self.request(message)).await.map(drop)
    }

    /// Promises that the validator has never signed `lowest` or any later slot.
    pub async fn allow_signing_from(&self, lowest: Slot) -> Result<(), Status> {
        let request = self.request(proto::AllowSigningFromRequest { slot: lowest.0 });
        self.stub().allow_signing_from(request).await.map(drop)
    }

    /// Says that the node is likely to lead `slot`, so that it has the slot booked now.
    pub async fn expect_slot(&self, slot: Slot) -> Result<(), Status> {
        let request = self.request(proto::ExpectSlotRequest { slot: slot.0 });
        self.stub().expect_slot(request).await.map(drop)
    }

    /// Has the node ask the other members for the time, and returns what they have told so far.
    pub async fn compare_clocks(&self) -> Result<PeersTime, Status> {
        let told = self.stub().compare_clocks(self.request(proto::Nothing {})).await?.into_inner();
        Ok(PeersTime { time: Time(told.unix_nanos), heard_share: told.heard_share })
    }

    /// Becomes the signer of a node that does not hold the signing key of its validator, `key`.
    pub async fn sign_for(&self, key: PublicKey) -> Result<SignRequests, Status> {
        self.sign_since(key, SystemTime::now(), false).await
    }

    /// Like [`Self::sign_for`], for a signer that connects again when its call ends. If it
    /// `is_returning`, it is refused with `Aborted` while one that `started` later is connected.
    pub async fn sign_since(
        &self,
        key: PublicKey,
        started: SystemTime,
        is_returning: bool,
    ) -> Result<SignRequests, Status> {
        let first = SignRequests::greeting(key, started, is_returning);
        let (answers, messages) = SignRequests::messages(first);
        let requests = self.stub().sign(self.request(messages)).await?.into_inner();
        Ok(SignRequests { requests, answers })
    }

    /// A spare's bid to be the validator, for [`Self::take_over`]. Making one changes nothing.
    pub async fn bid(&self) -> Result<proto::Ticket, Status> {
        Ok(self.stub().bid(self.request(proto::Nothing {})).await?.into_inner())
    }

    /// Makes the validator stand by in favour of the spare that has made `bid`, and returns that one's ticket.
    pub async fn hand_over(&self, bid: proto::Ticket) -> Result<proto::Ticket, Status> {
        Ok(self.stub().hand_over(self.request(bid)).await?.into_inner())
    }

    /// Makes a spare the validator, whatever has become of the old host. Give it its own bid, or the
    /// old host's [answer](Self::hand_over) to that.
    pub async fn take_over(&self, ticket: proto::Ticket) -> Result<Term, Status> {
        self.stub().take_over(self.request(ticket)).await?.into_inner().try_into()
    }

    /// Like [`Self::take_over`], with a floor. At a host that is no spare, it promises that every other host
    /// is a spare or stays off, and that the key has never signed `floor` or a later slot.
    pub async fn force_take_over(&self, bid: proto::Ticket, floor: Slot) -> Result<Term, Status> {
        let request = proto::ForceTakeOverRequest { bid: Some(bid), floor: Some(floor.0) };
        self.stub().force_take_over(self.request(request)).await?.into_inner().try_into()
    }

    /// The completed blocks above the root.
    pub async fn forks(&self) -> Result<Forks, Status> {
        let request = self.request(proto::ListForksRequest { lane: self.lane });
        self.stub().list_forks(request).await?.into_inner().try_into()
    }

    /// The proofs of equivocation for the slot `from` and later ones. A damaged one gives `DATA_LOSS`.
    pub async fn proofs(&self, from: Slot) -> Result<Vec<HeldProof>, Status> {
        let mut proofs = Vec::new();
        self.read_proofs(from, &mut proofs).await.map(|()| proofs)
    }

    /// The same, but it appends them to `proofs`, which after `DATA_LOSS` has all that are sound.
    pub async fn read_proofs(&self, from: Slot, proofs: &mut Vec<HeldProof>) -> Result<(), Status> {
        let request = self.request(proto::ListProofsRequest { lane: self.lane, from_slot: from.0 });
        let mut listed = self.stub().list_proofs(request).await?.into_inner();
        while let Some(proof) = listed.next().await {
            proofs.push(proof?.try_into()?);
        }
        Ok(())
    }

    /// Gives the node a validator set, or a known one with a later end, and returns once that is on disk.
    pub async fn add_epoch(&self, spec: EpochSpec) -> Result<(), Status> {
        self.stub().add_epoch(self.request(spec.into())).await.map(drop)
    }

    /// A snapshot of the node's state.
    pub async fn status(&self) -> Result<NodeStatus, Status> {
        let request = self.request(proto::GetStatusRequest { lane: self.lane });
        self.stub().get_status(request).await?.into_inner().try_into()
    }

    /// What the node knows of its peers, and of its own standing as a relay.
    pub async fn peers(&self) -> Result<PeerTable, Status> {
        let request = self.request(proto::ListPeersRequest {});
        self.stub().list_peers(request).await?.into_inner().try_into()
    }

    /// The leaders of `count` slots from `first` on, or of as many as the node has epochs for. The key is all
    /// zeros for a slot without a known leader, as in an empty lane.
    pub async fn leaders(&self, first: Slot, count: u32) -> Result<Vec<PublicKey>, Status> {
        let request =
            self.request(proto::GetLeadersRequest { lane: self.lane, first_slot: first.0, count });
        keys("a leader's key", &self.stub().get_leaders(request).await?.into_inner().leaders)
    }

    fn stub(&self) -> TurbineClient<Connection> {
        stub(self.channel())
    }

    fn request<T>(&self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        if let Some(token) = &self.token {
            token.attach_to(request.metadata_mut());
        }
        request
    }
}

fn stub(channel: Channel) -> TurbineClient<Connection> {
    // A list of forks grows for as long as the root stands still, so no limit would be enough.
    TurbineClient::new(Connection(channel)).max_decoding_message_size(usize::MAX)
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use http_body_util::BodyExt;
    use prost::Message;
    use tonic::transport::server::{Server, TcpIncoming};

    use super::*;
    use crate::proto::list_forks_response::Entry;

    #[tokio::test]
    async fn the_forks_are_listed_however_long_the_root_has_stood_still() {
        const BLOCKS: usize = 50_000;
        let block = BlockRef::from(BlockId([1; 32]));
        let info = BlockInfo { block, parent: Some(block), len: 0, signer: PublicKey([2; 32]) };
        let blocks = vec![Entry { info: Some(info.into()), connected: true }; BLOCKS];
        let list = proto::ListForksResponse { root: None, blocks }.encode_to_vec();
        let answer = [&[0], &(list.len() as u32).to_be_bytes()[..], &list].concat();
        let ok = || async { Some(Ok(Status::ok("").into_http::<()>().into_parts().0.headers)) };
        let respond = async move || Body::new(Body::from(answer.clone()).with_trailers(ok()));
        let node = axum::Router::new().fallback(respond);

        let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let target = Target::new(incoming.local_addr().unwrap());
        tokio::spawn(Server::builder().add_routes(node.into()).serve_with_incoming(incoming));
        let forks = Client::connect(&target).await.unwrap().forks().await.unwrap();
        assert_eq!(forks.blocks.len(), BLOCKS);
    }

    // Bug 777.
    #[tokio::test]
    async fn a_range_that_has_failed_never_ends_as_if_it_were_whole() {
        let failure = || async {
            Some(Ok(Status::not_found("gone").into_http::<()>().into_parts().0.headers))
        };
        let respond = async move || Body::new(Body::empty().with_trailers(failure()));
        let node = axum::Router::new().fallback(respond);
        let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let target = Target::new(incoming.local_addr().unwrap());
        tokio::spawn(Server::builder().add_routes(node.into()).serve_with_incoming(incoming));
        let mut stub = Client::connect(&target).await.unwrap().stub();
        let answer = stub.get_blocks(proto::GetBlocksRequest::default()).await.unwrap();
        let mut range = BlockRange::new(answer.into_inner());
        for _ in 0..2 {
            assert_eq!(range.next().await.unwrap_err().message(), "gone");
        }
    }

    // Bug 793.
    #[tokio::test]
    async fn a_connection_that_ends_with_an_error_of_http2_is_unavailable() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        for reason in [0, 1, 2] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let target = Target::new(listener.local_addr().unwrap());
            tokio::spawn(async move {
                let (mut socket, mut header) = (listener.accept().await?.0, [0; 9]);
                socket.read_exact(&mut [0; 24]).await?;
                const HEADERS: u8 = 1;
                while header[3] != HEADERS {
                    socket.read_exact(&mut header).await?;
                    socket.read_exact(&mut vec![0; header[2].into()]).await?;
                }
                let settings = [0, 0, 0, 4, 0, 0, 0, 0, 0];
                let go_away = [0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, reason];
                socket.write_all(&[&settings[..], &go_away].concat()).await?;
                socket.read_to_end(&mut Vec::new()).await
            });
            let failure = Client::connect(&target).await.unwrap().status().await.unwrap_err();
            assert_eq!(failure.code(), tonic::Code::Unavailable);
        }
    }

    #[tokio::test]
    async fn a_token_in_the_clear_goes_only_to_addresses_that_were_checked_and_never_to_a_name() {
        let token = Some("0123456789abcdef".repeat(4).parse().unwrap());
        let target = Target { token, ..Target::new("localhost:7500") };
        let addresses = target.addresses().await.unwrap();
        let is_pinned = |it: &String| it.parse::<std::net::SocketAddr>().is_ok();
        assert!(!addresses.is_empty() && addresses.iter().all(is_pinned), "{addresses:?}");
    }
}
