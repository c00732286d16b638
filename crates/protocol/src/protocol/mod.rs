//! The whole node as one state machine. [`Protocol`] owns the four layers, hands each input to one of them, and passes
//! plain values from one to another. It has no state of its own.

mod chain;
mod follow;
mod layers;
mod publish;
mod roots;
mod store;
mod terms;
mod told_roots;

use std::sync::Arc;

use kestrel_broadcast::tree::compute::TreeCompute;
use kestrel_broadcast::{Broadcast, Output};
use kestrel_follow::Follow;
use kestrel_ledger::Ledger;
use kestrel_ledger::io::errors::StartError;
use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::outcome::{Accepted, DropReason};
use kestrel_link::time::{Time, WallOffset};
use kestrel_link::wire::message::Message;
use kestrel_link::{Change, Identity, Link};

use kestrel_ledger::io::storage::Recovered;

use self::told_roots::ToldRoots;

/// One validator, without sockets, threads, disk or clock.
///
/// Give it packets, ticks, and the results of its writes, queries and signature requests, each with a monotonic
/// time, and tell it of each step of the wall clock by [`set_wall_offset`](Self::set_wall_offset).
/// After each batch, drain [`trains`](Self::trains) and
/// [`poll_action`](Self::poll_action), and call [`tick`](Self::tick) again by
/// [`next_deadline`](Self::next_deadline).
pub struct Protocol {
    link: Link,
    broadcast: Broadcast,
    ledger: Ledger,
    follow: Follow,
    told_roots: ToldRoots,
}

impl Protocol {
    /// Starts a validator from what its store holds.
    pub fn new(
        cluster: Arc<Cluster>,
        identity: Identity,
        recovered: Recovered,
        compute: Arc<dyn TreeCompute>,
        now: Time,
    ) -> Result<Self, StartError> {
        let cluster = Ledger::cluster_after(cluster, &recovered)?;
        let follow = Follow::new(&identity);
        let mut link = Link::new(cluster, identity, compute.clone(), now);
        link.env.term = recovered.instructions.term.map_or(0, |term| term.number);
        let mut broadcast = Broadcast::new(&link, compute);
        let ledger = Ledger::new(&mut link, &mut broadcast, recovered);
        let mut this = Self { link, broadcast, ledger, follow, told_roots: ToldRoots::default() };
        this.take_outputs();
        Ok(this)
    }

    /// Does whatever has become due. Calling it early is harmless.
    pub fn tick(&mut self, now: Time) {
        self.advance_to(now);
        let Self { link, broadcast, ledger, follow, .. } = self;
        let is_sweep = now >= broadcast.sweep_at();
        link.note_awake();
        follow.tick(link, broadcast);
        ledger.tick(link, broadcast);
        follow.brief_fetcher(link, broadcast);
        if now >= broadcast.next_deadline(link) {
            broadcast.tick(link);
        }
        self.take_outputs();
        if is_sweep {
            self.ledger.sweep(&mut self.link, &mut self.broadcast);
            self.follow.sweep(&mut self.link, &mut self.broadcast);
            self.take_outputs();
        }
        self.follow.send_feeds(&mut self.link);
    }

    /// When [`tick`](Self::tick) is next needed.
    pub fn next_deadline(&self) -> Time {
        let above = self.ledger.next_deadline(&self.broadcast).min(self.follow.next_deadline());
        self.broadcast.next_deadline(&self.link).min(above)
    }

    /// When it is needed even between beats, because the link would otherwise stand idle.
    pub fn urgent_deadline(&self) -> Time {
        self.broadcast.urgent_deadline(&self.link).min(self.follow.feed_at())
    }

    /// Tells the protocol how far the wall clock is ahead of monotonic time. Repeating the last
    /// value is cheap. It is ignored if slots follow consensus.
    pub fn set_wall_offset(&mut self, now: Time, wall: WallOffset) {
        let last_ran = self.link.env.now;
        if self.broadcast.set_wall_offset(&mut self.link, now, wall) {
            self.take_outputs();
            self.ledger.follow_clock(&self.link, last_ran);
        }
    }

    /// Takes the time of a call that has none of its own, or that only reads. What it reads then agrees with the events.
    pub fn follow_time(&mut self, now: Time) {
        self.advance_to(now);
        self.ledger.follow_end_of_epochs(&self.link);
    }

    /// Takes the time of an input, by which another epoch may have begun to run.
    fn advance_to(&mut self, now: Time) {
        self.broadcast.advance_to(&mut self.link, now);
        self.take_outputs();
    }

    /// This must follow every call that can make the broadcast give something out.
    fn take_outputs(&mut self) {
        while let Some(output) = self.broadcast.poll() {
            let Self { link, broadcast, ledger, follow, .. } = self;
            match &output {
                Output::Set(coded) => follow.feed(link, broadcast, coded),
                Output::Received(received) => follow.note_reception(link, broadcast, received),
                Output::Link(Change::PeerForgotten(peer)) => follow.forget_peer(*peer),
                _ => {}
            }
            match output {
                Output::Message(from, message) => {
                    let outcome = self.handle_message(from, message).map(|()| Accepted::Message);
                    self.link.out.count_outcome(outcome);
                }
                Output::FromGuest(from, packet) => {
                    follow.handle_guest(link, broadcast, from, packet)
                }
                output => ledger.handle_output(link, broadcast, output),
            }
        }
    }

    fn handle_message(&mut self, from: ValidatorIndex, message: Message) -> Result<(), DropReason> {
        let Self { link, broadcast, ledger, follow, .. } = self;
        match message {
            Message::Request(..) => ledger.handle_message(link, broadcast, from, message)?,
            Message::Tip(nonce, tip, _) => {
                ledger.handle_message(link, broadcast, from, message)?;
                follow.note_tip(nonce.time(), from, tip.map(|tip| tip.slot));
            }
            Message::AskDecided(nonce) => {
                let root = ledger.root_for_followers(link.env.now);
                follow.tell_decided(link, from, nonce, root, ledger.root())?;
            }
            _ => {
                follow.handle_message(link, broadcast, from, message)?;
                self.take_told();
            }
        }
        Ok(())
    }
}
