//! The state machine that the packet thread drives: the whole protocol, or its transport alone.

use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use kestrel_protocol::{
    Broadcast, Delivery, KeeperResult, KeeperTask, Link, NotReady, PeerTable, Protocol,
    PublishError, Reference, Remote, Reports, SignerFault, Standalone, Stepping, Time, Topic,
    ValidatorIndex, VoteError, WallOffset, Width,
};
use kestrel_shred::{BlockRef, PublicKey, SignRequest, Slot, VerifiedHeader};

/// The layers that a node runs. Both kinds are built on a [`Link`], to which this dereferences, and a [`Broadcast`].
pub enum Layers {
    /// With a ledger.
    Full(Box<Protocol>),
    /// Without one.
    Transport(Box<Standalone>),
}

/// Makes a call that both kinds have.
macro_rules! either {
    ($layers:ident.$method:ident($($argument:expr),*)) => {
        match $layers {
            Layers::Full(it) => it.$method($($argument),*),
            Layers::Transport(it) => it.$method($($argument),*),
        }
    };
}

impl Deref for Layers {
    type Target = Link;

    fn deref(&self) -> &Link {
        either!(self.link())
    }
}

impl DerefMut for Layers {
    fn deref_mut(&mut self) -> &mut Link {
        either!(self.link_mut())
    }
}

impl Layers {
    /// The whole protocol, if there is a ledger.
    pub fn full(&self) -> Option<&Protocol> {
        match self {
            Self::Full(protocol) => Some(protocol),
            Self::Transport(_) => None,
        }
    }

    /// The whole protocol, for work that only a [`Node`](crate::Node) or its disk can cause.
    pub(crate) fn ledger(&mut self) -> &mut Protocol {
        let Self::Full(protocol) = self else { panic!("a transport alone has no ledger") };
        protocol
    }

    /// The transport, for work that only one without a ledger can cause.
    pub(crate) fn alone(&mut self) -> &mut Standalone {
        let Self::Transport(transport) = self else { panic!("the transport has a ledger") };
        transport
    }

    /// Where a guest is; `None` if `peer` is not a guest, or no longer.
    pub fn guest_address(&self, peer: ValidatorIndex) -> Option<SocketAddr> {
        self.full()?.guest_address(peer)
    }

    pub(crate) fn broadcast(&self) -> &Broadcast {
        either!(self.broadcast())
    }

    pub(crate) fn peers(&self, now: Time) -> PeerTable {
        self.full().map_or_else(|| self.broadcast().peer_table(self, now), |it| it.peer_table(now))
    }

    /// A transport alone knows of no chain. It is ready whenever it can send and receive.
    pub(crate) fn readiness(&self, now: Time) -> Result<(), NotReady> {
        match self {
            Self::Full(protocol) => protocol.readiness(now),
            Self::Transport(it) => kestrel_protocol::check_set_up(it.link(), it.agreement(), now),
        }
    }

    pub(crate) fn receive_datagrams(&mut self, now: Time, datagrams: &[&[u8]]) {
        either!(self.receive_datagrams(now, datagrams))
    }

    pub(crate) fn split(&mut self, width: Width, send_themselves: bool) -> Vec<Remote> {
        either!(self.split(width, send_themselves))
    }

    pub(crate) fn split_in_place(&mut self, how: Stepping) {
        either!(self.split_in_place(how))
    }

    pub(crate) fn merge(&mut self, now: Time, shards: Vec<Remote>) {
        either!(self.merge(now, shards))
    }

    pub(crate) fn take_deliveries(&mut self, deliver: impl FnMut(usize, Vec<Delivery>)) {
        either!(self.take_deliveries(deliver))
    }

    pub(crate) fn hear(&mut self, now: Time, reports: Reports) {
        either!(self.hear(now, reports))
    }

    pub(crate) fn next_deadline(&self) -> Time {
        either!(self.next_deadline())
    }

    pub(crate) fn urgent_deadline(&self) -> Time {
        self.full()
            .map_or_else(|| self.broadcast().urgent_deadline(self), Protocol::urgent_deadline)
    }

    pub(crate) fn tick(&mut self, now: Time) {
        either!(self.tick(now))
    }

    pub(crate) fn set_wall_offset(&mut self, now: Time, wall: WallOffset) {
        either!(self.set_wall_offset(now, wall))
    }

    pub(crate) fn follow_time(&mut self, now: Time) {
        either!(self.follow_time(now))
    }

    pub(crate) fn allow_signing_from(&mut self, lowest: Slot) {
        either!(self.allow_signing_from(lowest))
    }

    pub(crate) fn expect_slot(&mut self, now: Time, slot: Slot) -> Result<(), PublishError> {
        either!(self.expect_slot(now, slot))
    }

    pub(crate) fn draw_references_from(&mut self, source: fn() -> u64) {
        either!(self.draw_references_from(source))
    }

    pub(crate) fn give_back(&mut self, unused: Vec<(Slot, Reference)>) {
        either!(self.give_back(unused))
    }

    pub(crate) fn poll_keeper_task(&mut self) -> Option<KeeperTask> {
        either!(self.poll_keeper_task())
    }

    pub(crate) fn end_keeper_task(&mut self, now: Time, result: KeeperResult) {
        either!(self.end_keeper_task(now, result))
    }

    pub(crate) fn begin_block(
        &mut self,
        now: Time,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<(), PublishError> {
        either!(self.begin_block(now, slot, parent))
    }

    pub(crate) fn state_size(
        &mut self,
        now: Time,
        slot: Slot,
        len: usize,
    ) -> Result<(), PublishError> {
        either!(self.state_size(now, slot, len))
    }

    pub(crate) fn serve_first(
        &mut self,
        now: Time,
        slot: Slot,
        keys: &[PublicKey],
    ) -> Result<(), PublishError> {
        either!(self.serve_first(now, slot, keys))
    }

    pub(crate) fn append_block(
        &mut self,
        now: Time,
        slot: Slot,
        bytes: Bytes,
    ) -> Result<(), PublishError> {
        either!(self.append_block(now, slot, bytes))
    }

    pub(crate) fn finish_block(&mut self, now: Time, slot: Slot) -> Result<(), PublishError> {
        either!(self.finish_block(now, slot))
    }

    pub(crate) fn abort_block(&mut self, slot: Slot) {
        either!(self.abort_block(slot))
    }

    pub(crate) fn handle_signature(
        &mut self,
        now: Time,
        request: &SignRequest,
        answer: Result<VerifiedHeader, SignerFault>,
    ) {
        either!(self.handle_signature(now, request, answer))
    }

    pub(crate) fn send_vote(
        &mut self,
        now: Time,
        to: Option<PublicKey>,
        topic: Topic,
        bytes: Bytes,
    ) -> Result<(), VoteError> {
        either!(self.send_vote(now, to, topic, bytes))
    }
}
