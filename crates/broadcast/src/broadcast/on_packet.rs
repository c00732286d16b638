//! The packets that a shard cannot settle: messages, evidence, answers that it does not expect, most of what comes from a guest, whatever comes before its
//! slot is opened, and shreds of new sets that are in any way unusual. Those that are to be used go back to the shard.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::{Accepted, DropReason};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::packet::{Body, Packet, Route};
use kestrel_plane::{Handover, Order, Referral, awaited_slot};
use kestrel_shred::{Shred, SignedHeader, Slot, VerifiedShred};

use crate::broadcast::Broadcast;
use crate::fetch::MAX_VERSIONS;
use crate::ingest::Standing;
use crate::ingest::unopened::Kept;
use crate::output::Output;
use crate::serve::TREES_REACH_ALL;

type Outcome = Result<Accepted, DropReason>;

impl Broadcast {
    pub(super) fn handle_referred(
        &mut self,
        link: &mut Link,
        mut why: Referral,
        mut came: Handover,
    ) {
        let is_counted = came.is_counted;
        if let Body::Message(bytes) = &mut came.packet.body
            && Message::is_part(bytes)
        {
            match link.join(came.from, bytes) {
                Ok(Some(whole)) => *bytes = whole,
                outcome => return link.out.count_outcome(outcome.map(|_| Accepted::Message)),
            }
            // The shard could not tell whether the message must wait for its slot.
            why = if came.from.is_guest() { Referral::Guest } else { Referral::Unopened };
        }
        let outcome = match why {
            Referral::Guest => {
                return self.outputs.push_back(Output::FromGuest(came.from, came.packet));
            }
            Referral::Stray => {
                link.out.draw_probe(&link.env, came.from);
                return self.order(Order::Handle(came));
            }
            Referral::Unopened => self.handle_or_keep(link, came),
            Referral::Tail(slot) if !self.fetcher.asks_for_tail(slot) => {
                Err(DropReason::ShredSpare)
            }
            Referral::Tail(_) | Referral::Other => self.handle_authentic(link, came),
        };
        if is_counted {
            link.out.count_outcome(outcome);
        }
    }

    /// Takes a packet [from a guest](Output::FromGuest) that has the right to send it.
    pub fn offer(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        packet: Packet,
        is_upstream: bool,
    ) {
        // Followers are many, and would crowd out the members' waiting shreds.
        let may_not_wait = !is_upstream && self.awaited_opening(&link.env, &packet.body).is_some();
        let came = Handover { from, packet, is_counted: true };
        let outcome = match may_not_wait {
            true if is_evidence(&came.packet.body) => self.handle_authentic(link, came),
            true => Err(DropReason::GuestRefused),
            false => self.handle_or_keep(link, came),
        };
        link.out.count_outcome(outcome);
        self.give_orders(link);
    }

    /// The slot for whose opening a packet must wait. Evidence waits only to learn who leads a slot above the floor.
    fn awaited_opening(&self, env: &Env, body: &Body) -> Option<Slot> {
        let is_settled = |slot| env.signer(slot).is_ok() || self.held.is_forgotten(slot);
        awaited_slot(env, body).filter(|&it| !(is_evidence(body) && is_settled(it)))
    }

    /// Handles an authentic packet, or keeps it until its slot is opened (S2). That may never happen, so what it has
    /// of evidence counts at once.
    fn handle_or_keep(&mut self, link: &mut Link, came: Handover) -> Outcome {
        let Some(slot) = self.awaited_opening(&link.env, &came.packet.body) else {
            return self.handle_authentic(link, came);
        };
        if self.ingest.unopened.keep(&link.env, came.from, slot, came.packet.clone()) {
            link.out.count(Counter::UnopenedPacketsDropped);
        }
        let is_covered = |shred: &Shred| {
            self.fetcher.trust(shred.signed_header().id()).is_named()
                || self.ingest.assembly.header_of(shred).is_some()
        };
        match &came.packet.body {
            Body::Shred(route, shred) if *route == Route::Evidence || is_covered(shred) => {
                self.handle_authentic(link, came)
            }
            Body::Shred(_, shred) => {
                self.handle_untaken(link, came.from, shred);
                Ok(Accepted::Unopened)
            }
            _ => Ok(Accepted::Unopened),
        }
    }

    /// Handles the packets that no longer have to wait for their slots to be opened (S2). It looks only at
    /// `slots`, since a member can fill the room with packets of slots that never come.
    pub(super) fn release_unopened(&mut self, link: &mut Link, slots: RangeInclusive<Slot>) {
        let packets = self.ingest.unopened.release(slots, |slot| {
            link.out.count(Counter::UnopenedSlotChecks);
            !link.env.awaits_opening(slot)
        });
        self.handle_kept(link, packets);
    }

    /// Uses the waiting shreds of the sets that an id from the client has just covered. An engine may
    /// finalize a block without ever opening its slot. A shred that fails now would fail in every later
    /// round too, so it is not tried again while its set stays covered.
    pub(super) fn use_covered_sets(&mut self, link: &mut Link) {
        let sets = self.fetcher.take_newly_named();
        for slot in BTreeSet::from_iter(sets.iter().map(|set| set.slot())) {
            let packets = self.ingest.unopened.copy_sets(slot, |set| {
                link.out.count(Counter::UnopenedSlotChecks);
                sets.contains(&set)
            });
            self.handle_kept(link, packets);
        }
    }

    fn handle_kept(&mut self, link: &mut Link, packets: Vec<Kept>) {
        for (from, packet) in packets {
            self.order(Order::Handle(Handover { from, packet, is_counted: false }));
        }
        self.give_orders(link);
    }

    /// Whoever settles a packet counts its outcome, so that of one which goes to the shard is `PassedUp`.
    fn handle_authentic(&mut self, link: &mut Link, came: Handover) -> Outcome {
        let order = match &came.packet.body {
            Body::Message(bytes) => {
                return match self.handle_message(link, came.from, bytes) {
                    Err(DropReason::Unsolicited)
                        if self.holders.take_answer(link, came.from, bytes) =>
                    {
                        Ok(Accepted::Message)
                    }
                    outcome => outcome,
                };
            }
            Body::Shred(Route::Evidence, half) => {
                self.handle_evidence(link, came.from, half.clone())?;
                return Ok(Accepted::Evidence);
            }
            &Body::Shred(route, ref shred) => {
                let verified = self.handle_whole(link, came.from, route, shred)?;
                Order::Take(came, route, verified)
            }
            Body::Bare(..) => Order::Handle(came),
        };
        self.order(order);
        Ok(Accepted::PassedUp)
    }

    /// Decides whether a whole shred is to be used, and verifies it.
    fn handle_whole(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        route: Route,
        shred: &Shred,
    ) -> Result<VerifiedShred, DropReason> {
        let header = shred.signed_header();
        if route == Route::Repair && !self.fetcher.expects(header) {
            self.handle_untaken(link, from, shred);
            return Err(DropReason::ShredSpare);
        }
        let Some(known) = self.ingest.assembly.header_of(shred) else {
            let admitted = self.admit(link, from, shred);
            if !matches!(admitted, Ok(_) | Err(DropReason::BadSignature)) {
                self.pass_up_untaken(&link.env, from, shred);
            }
            return admitted.inspect(|verified| self.enter_set(link, route, verified));
        };
        let is_tail = route == Route::Repair && !self.fetcher.is_fetching(header);
        if !is_tail {
            return Ok(known.admit(shred.clone()).expect("it was found by its set id"));
        } else if self.fetcher.got_known_tail(&link.env, from, header.slot) {
            // Peers give a tail only once their trees have been silent for this long.
            self.ingest.assembly.note_reached_peers(link.env.now - TREES_REACH_ALL, header.slot);
        }
        Err(DropReason::ShredSpare)
    }

    /// Decides whether the unknown set of `shred` may enter (I2), and checks its signature.
    fn admit(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        shred: &Shred,
    ) -> Result<VerifiedShred, DropReason> {
        let header = shred.signed_header();
        let (slot, trust) = (header.slot, self.fetcher.trust(header.id()));
        // A set that does not count can still convict its signer, so look for a conflict first.
        let has_rival = self.look_for_conflict(link, from, &shred.clone().into());
        if !trust.is_named() && link.env.now < link.env.schedule().live(slot).start {
            return Err(DropReason::Early);
        }
        self.check_standing(&link.env, header, has_rival)?;
        let verified = link.signatures.verify_header(&link.env, &mut link.out, from, header)?;
        if !trust.is_named() {
            self.ingest.ration_gaps(&link.env, slot)?;
        }
        Ok(verified.admit(shred.clone()).expect("the header is the shred's own"))
    }

    /// Whether the unknown set of `header` may enter, if its signature is good (I2).
    pub(super) fn check_standing(
        &self,
        env: &Env,
        header: &SignedHeader,
        has_rival: Result<bool, DropReason>,
    ) -> Result<(), DropReason> {
        let (slot, trust) = (header.slot, self.fetcher.trust(header.id()));
        if !trust.admits(env, header) {
            return Err(env.signer(slot).err().unwrap_or(DropReason::NotLeader));
        }
        let versions = self.ingest.assembly.versions(slot, header.number);
        let is_fetched = self.fetcher.is_fetching(header) && versions < MAX_VERSIONS;
        let is_expected = trust.is_named() || is_fetched || self.fetcher.needs(header, versions);
        let standing = Standing {
            is_within_rule: trust.is_within_rule(env, header),
            is_expected,
            is_slot_stored: self.held.may_have_one_by(slot, header.signer),
            has_rival,
        };
        self.ingest.check_new_set(env, header, standing)
    }
}

fn is_evidence(body: &Body) -> bool {
    matches!(body, Body::Shred(Route::Evidence, _))
}
