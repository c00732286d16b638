//! The calls for followers and their upstreams.

use std::net::{IpAddr, SocketAddr};

use kestrel_follow::{FeedPolicy, FeedStatus, Told};
use kestrel_ledger::Naming;
use kestrel_link::cluster::BadCluster;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::Time;
use kestrel_link::wire::greeting::{Greeting, GreetingStep};
use kestrel_shred::{PublicKey, Slot};

use crate::protocol::Protocol;

impl Protocol {
    /// Names an upstream, through which the node follows whenever no running epoch lists it, or it hears from
    /// no other member. It is also asked for any block that the members do not send. If `pinned` is given, only that key is accepted. Returns the upstream's number,
    /// which counts from 0.
    pub fn add_upstream(&mut self, now: Time, pinned: Option<PublicKey>) -> usize {
        self.advance_to(now);
        self.follow.add_upstream(&mut self.link, pinned)
    }

    /// Stops asking and trusting an upstream. The others keep their numbers.
    ///
    /// # Panics
    /// If [`add_upstream`](Self::add_upstream) has not returned `number`.
    pub fn remove_upstream(&mut self, now: Time, number: usize) {
        self.advance_to(now);
        if self.follow.remove_upstream(&mut self.link, number) {
            self.ledger.distrust_relayed_roots();
            self.take_told_roots_anew();
        }
    }

    /// Gives the addresses to which an upstream's name resolves. The first of them to answer is used.
    ///
    /// # Panics
    /// If [`add_upstream`](Self::add_upstream) has not returned `number`.
    pub fn locate_upstream(&mut self, now: Time, number: usize, addresses: Vec<SocketAddr>) {
        self.follow.locate_upstream(now, number, addresses);
    }

    /// Gives the addresses at which upstreams see this node, as far as they are known. Port 0 stands for any, and
    /// the first 8 count. A stranger that copies the node's greetings cannot keep an upstream's traffic from them (F1).
    pub fn locate_self(&mut self, addresses: Vec<SocketAddr>) {
        self.follow.locate_self(addresses);
    }

    /// Whether the node needs this upstream and has no answer from it, so that its name should be
    /// resolved again.
    ///
    /// # Panics
    /// If [`add_upstream`](Self::add_upstream) has not returned `number`.
    pub fn misses_upstream(&self, now: Time, number: usize) -> bool {
        self.follow.misses_upstream(&self.link, &self.broadcast, now, number)
    }

    /// Says whom this node feeds. The followers that are still allowed keep their feeds.
    pub fn set_feed_policy(&mut self, policy: FeedPolicy) {
        self.follow.set_policy(&self.link.env, policy);
    }

    /// Whether the feed policy has no place for a follower with this transport key.
    pub fn refuses_follower(&self, key: &PublicKey) -> bool {
        self.follow.refuses(key)
    }

    /// Whether the node needs its upstreams, and none of them answers.
    pub fn follows_in_vain(&self) -> bool {
        self.link.out.is_following() && self.feed_status().upstreams_answering == 0
    }

    /// Whether the node takes its roots from upstreams, and none of those answers with its pinned key.
    pub fn trusts_in_vain(&self) -> bool {
        self.follow.trusts_in_vain(self.link.env.now)
    }

    /// The key by which upstreams know this node.
    pub fn follower_key(&self) -> PublicKey {
        self.follow.key()
    }

    /// The Mbit/s that full blocks would take with every feed in use, and those that the link has, if
    /// that is less. A member's own blocks are included, as if it led every slot.
    pub fn feeds_exceed_link(&self) -> Option<(u64, u64)> {
        self.follow.feeds_exceed_link(&self.link)
    }

    /// Whose feed this node has, and whom it feeds.
    pub fn feed_status(&self) -> FeedStatus {
        let mut status = self.follow.status(&self.link.env, &self.link.out);
        status.refusal = status.refusal.or_else(|| self.told_roots.refusal());
        status
    }

    /// Its upstreams and followers, and where they are.
    pub fn neighbours(&self) -> Vec<kestrel_follow::Neighbour> {
        self.follow.neighbours(&self.link)
    }

    /// Takes a datagram that [`Greeting::parse`] has accepted, with its source address.
    pub fn receive_greeting(&mut self, now: Time, from: SocketAddr, greeting: Greeting) {
        self.receive_greeting_at(now, (from, None), greeting);
    }

    /// The same on a machine with several addresses, with the one to which it was sent.
    pub fn receive_greeting_at(
        &mut self,
        now: Time,
        ends: (SocketAddr, Option<IpAddr>),
        greeting: Greeting,
    ) {
        self.advance_to(now);
        match greeting.step {
            GreetingStep::Move => self.link.receive_move(&greeting),
            _ => self.follow.receive_greeting(&mut self.link, ends, greeting),
        }
    }

    /// Notes where a datagram that is no greeting came from. A node that can get a block from nobody that
    /// it knows of greets such addresses (T5). One datagram of each batch is enough.
    pub fn note_source_address(&mut self, address: SocketAddr) {
        self.follow.note_caller(&self.link.env, &self.link.out, address);
    }

    /// The slot of a block that the client has named or the store needs, if no peer has sent it for 10 s.
    pub fn unserved_slot(&self, now: Time) -> Option<Slot> {
        self.broadcast.fetcher.search().unserved(now)
    }

    /// The same slot, if a peer has said that it has forgotten its blocks (D11).
    pub fn slot_forgotten_by_peers(&self, now: Time) -> Option<Slot> {
        self.broadcast.fetcher.search().forgotten_by_peers(now)
    }

    /// The next greeting to send, and where to. Drain these along with
    /// [`trains`](Self::trains), and send them first.
    pub fn poll_greeting(&mut self) -> Option<(SocketAddr, Greeting)> {
        self.link.out.next_greeting()
    }

    /// Where a guest is; `None` if `peer` is not a guest, or no longer.
    pub fn guest_address(&self, peer: ValidatorIndex) -> Option<SocketAddr> {
        peer.is_guest()
            .then(|| self.link.out.guests().get(peer))
            .flatten()
            .map(|guest| guest.address)
    }

    /// Like [`add_upstream`](Self::add_upstream), and the node also takes that upstream's roots and epochs as if its
    /// own client had given them. It does so whether or not it follows at the time.
    pub fn add_trusted_upstream(&mut self, now: Time, key: PublicKey) -> usize {
        let number = self.add_upstream(now, Some(key));
        self.follow.trust_upstream(now, number);
        self.ledger.await_upstream();
        number
    }

    /// Forgets which roots the upstreams have told and what became of them, so that their next answers count in full.
    pub(super) fn take_told_roots_anew(&mut self) {
        self.follow.forget_taken();
        self.told_roots = Default::default();
    }

    /// Gives the ledger what trusted upstreams have decided (F8).
    pub(super) fn take_told(&mut self) {
        let now = self.link.env.now;
        while let Some(told) = self.follow.poll() {
            match told {
                // The upstream has compared the epoch with its stored chain, so the blocks in memory are enough here.
                Told::Epoch(spec) => {
                    let all = vec![Some(Slot(0)..=Slot(u64::MAX)); self.cluster().lanes().count()];
                    match self.add_old_epoch(now, spec, &all) {
                        Ok(()) | Err(BadCluster::TooManyWaiting) => {}
                        Err(refusal) => self.follow.note_refusal(now, refusal),
                    }
                }
                Told::Root(mut tips, dated) => {
                    tips.retain(|&(lane, tip)| tip >= self.root_of(lane));
                    if tips.is_empty() {
                        continue;
                    }
                    let named = self.ledger.name_tips(
                        &mut self.link,
                        &mut self.broadcast,
                        &tips,
                        Naming::Relayed(dated),
                    );
                    self.take_outputs();
                    match named {
                        Ok(_) => {
                            tips.iter()
                                .filter_map(|&(_, tip)| tip)
                                .for_each(|it| self.told_roots.add(it));
                            self.follow.note_taken(tips);
                        }
                        Err(refusal) => self.follow.note_refusal(now, refusal),
                    }
                }
            }
        }
    }
}
