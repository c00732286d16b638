//! The calls that the link or the broadcast answers.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_broadcast::leader::errors::SignerFault;
use kestrel_broadcast::tree::summary::FirstWaveSummary;
use kestrel_broadcast::{Broadcast, Delivery, Remote, Reports, Stepping};
use kestrel_link::Link;
use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::auth::Authenticator;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::envelope::Train;
use kestrel_link::io::counters::Counters;
use kestrel_link::io::outputs::Transmit;
use kestrel_link::paths::report::PathReport;
use kestrel_link::peer_table::PeerTable;
use kestrel_link::time::Time;
use kestrel_link::votes::{ReceivedVote, VoteError};
use kestrel_link::wire::class::Width;
use kestrel_link::wire::datagram::Datagram;
use kestrel_link::wire::vote::Topic;
use kestrel_shred::{PublicKey, Slot};

use crate::protocol::Protocol;

impl Protocol {
    /// The lowest layer, which has the cluster and the counters.
    pub fn link(&self) -> &Link {
        &self.link
    }

    /// The same, to take its packets and votes.
    pub fn link_mut(&mut self) -> &mut Link {
        &mut self.link
    }

    /// The broadcast, which knows of the signer, the peers and the network's capacity.
    pub fn broadcast(&self) -> &Broadcast {
        &self.broadcast
    }

    /// Takes datagrams from the network. The more at once, the less each costs.
    pub fn receive_datagrams(&mut self, now: Time, datagrams: &[&[u8]]) {
        self.advance_to(now);
        self.broadcast.receive_datagrams(&mut self.link, datagrams);
        self.take_outputs();
    }

    /// Takes one datagram that has already been parsed. It goes the same way as its bytes would.
    pub fn receive(&mut self, now: Time, datagram: Datagram) {
        self.advance_to(now);
        self.broadcast.receive(&mut self.link, datagram);
        self.take_outputs();
    }

    /// See [`Broadcast::split`].
    pub fn split(&mut self, width: Width, send_themselves: bool) -> Vec<Remote> {
        self.broadcast.split(&mut self.link, width, send_themselves)
    }

    /// See [`Broadcast::merge`].
    pub fn merge(&mut self, now: Time, shards: Vec<Remote>) {
        self.advance_to(now);
        self.broadcast.merge(&mut self.link, shards);
        self.take_outputs();
    }

    /// See [`Broadcast::split_in_place`].
    pub fn split_in_place(&mut self, how: Stepping) {
        self.broadcast.split_in_place(&mut self.link, how);
    }

    /// See [`Broadcast::merge_in_place`].
    pub fn merge_in_place(&mut self) {
        self.broadcast.merge_in_place(&mut self.link);
        self.take_outputs();
    }

    /// See [`Broadcast::take_deliveries`].
    pub fn take_deliveries(&mut self, deliver: impl FnMut(usize, Vec<Delivery>)) {
        self.broadcast.take_deliveries(&mut self.link, deliver);
        self.take_outputs();
    }

    /// See [`Broadcast::hear`].
    pub fn hear(&mut self, now: Time, reports: Reports) {
        self.advance_to(now);
        self.broadcast.hear(&mut self.link, reports);
        self.take_outputs();
    }

    /// Says that this node has run before, as a store that was not new shows. Call it first of all. Nothing which an
    /// earlier process has answered is then answered again (T4).
    pub fn note_earlier_process(&mut self) {
        self.link.note_earlier_process();
    }

    /// Packs all that is waiting, and returns the datagrams to send.
    pub fn trains(&mut self) -> Vec<Train> {
        self.link.trains()
    }

    /// The next packet to send, for a driver that looks at each before it is packed.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.link.poll_transmit()
    }

    /// The validator file, with the epochs that are kept.
    pub fn cluster(&self) -> &Arc<Cluster> {
        self.link.cluster()
    }

    /// This node's index, once an epoch lists it.
    pub fn me(&self) -> Option<ValidatorIndex> {
        self.link.me()
    }

    /// The keys that this node shares with its peers.
    pub fn authenticator(&self) -> &Authenticator {
        self.link.authenticator()
    }

    /// The protocol's counters.
    pub fn counters(&self) -> &Counters {
        self.link.counters()
    }

    /// Whether the block of `slot` is waiting for a signature. Once it is not, a request for that slot
    /// that has yet to reach the signer should be dropped.
    pub fn awaits_signer(&self, slot: Slot) -> bool {
        self.broadcast.awaits_signer(slot)
    }

    /// Why the signer last failed, unless it has signed in time since.
    pub fn signer_fault(&self) -> Option<&SignerFault> {
        self.broadcast.signer_fault()
    }

    /// Whether the node has for seconds been sent more than it handles (O1).
    pub fn is_overloaded(&self, now: Time) -> bool {
        self.link.out.law.is_overloaded(now)
    }

    /// The rate in Mbit/s that waves may reach on this node's link: that of an ordinary validator's
    /// link, or what this node declares if that is less.
    pub fn expected_link_mbit(&self, now: Time) -> u32 {
        self.broadcast.expected_link_mbit(&self.link, now)
    }

    /// The first wave of the latest slot that this node has led, or has rebuilt a set of.
    pub fn latest_first_wave(&self) -> Option<&FirstWaveSummary> {
        self.broadcast.latest_first_wave()
    }

    /// See [`Link::note_unread`](kestrel_link::Link::note_unread).
    pub fn note_unread(&mut self, since: Time) {
        self.link.note_unread(since);
    }

    /// Says that the socket has dropped arriving packets since the last call, for want of room.
    pub fn note_overflow(&mut self) {
        self.link.note_overflow();
    }

    /// How many bytes of blocks a second the network is thought to carry (O2). A block of more than one slot's
    /// worth waits for those before it, and may be refused with
    /// [`PublishError::OverCapacity`](crate::PublishError::OverCapacity).
    pub fn capacity_bytes_per_second(&self, now: Time) -> u64 {
        self.broadcast.capacity_bytes_per_second(&self.link, now)
    }

    /// Whether the network has lately been at its limit, so that [the capacity](Self::capacity_bytes_per_second)
    /// is a measurement. Otherwise it is only an upper bound.
    pub fn is_capacity_measured(&self, now: Time) -> bool {
        self.broadcast.is_capacity_measured(&self.link, now)
    }

    /// Has the node check, from now on, how long a datagram the path to each peer carries. A driver with a
    /// real network should call this. The node echoes its peers' probes either way.
    pub fn watch_paths(&mut self) {
        self.link.watch_paths();
    }

    /// What the latest round of those checks has found.
    pub fn paths(&self) -> &PathReport {
        self.link.paths()
    }

    /// Sends a vote to the validator `to`, or else to every other member of the running epoch (V1).
    pub fn send_vote(
        &mut self,
        now: Time,
        to: Option<PublicKey>,
        topic: Topic,
        bytes: Bytes,
    ) -> Result<(), VoteError> {
        self.advance_to(now);
        self.link.send_vote(to, topic, bytes)
    }

    /// The next vote that has arrived. Drain these after each batch of inputs.
    pub fn poll_vote(&mut self) -> Option<ReceivedVote> {
        self.link.poll_vote()
    }

    /// Declares the capacity of this node's link for the times when no running epoch does.
    pub fn declare_link(&mut self, mbit: u32) {
        self.link.declare_link(mbit);
    }

    /// What this node knows of its peers. The call takes time in proportion to their number.
    pub fn peer_table(&self, now: Time) -> PeerTable {
        let unanswered_polls = self.ledger.unanswered_polls(now);
        let members = PeerTable { unanswered_polls, ..self.broadcast.peer_table(&self.link, now) };
        self.follow.add_guests(&self.link, now, members)
    }
}
