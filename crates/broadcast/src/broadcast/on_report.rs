//! Running the shard on the core's thread, and what the core does with its reports.

use std::sync::Arc;

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::time::Time;
use kestrel_link::wire::message::{Message, Request};
use kestrel_link::wire::packet::{Packet, Route};
use kestrel_plane::{Core, Order, Report, Shard, Turn, View, is_fed};
use kestrel_shred::{CodedSet, Shred, SignedHeader, VerifiedShred};

use crate::broadcast::Broadcast;
use crate::held::Held;
use crate::ingest::Ingest;
use crate::jobs::Work;
use crate::output::Output;
use crate::relay::maps::RelayMaps;

/// The core, while its shard has a turn.
struct Inline<'a>(&'a mut Broadcast, &'a mut Link);

impl Core for Inline<'_> {
    fn env(&self) -> &Env {
        &self.1.env
    }

    fn port(&mut self) -> (&Env, &mut dyn Port) {
        (&self.1.env, &mut self.1.out)
    }

    fn hear(&mut self, report: Report) {
        self.0.handle_report(self.1, report);
    }

    fn poll_order(&mut self) -> Option<Order> {
        let Broadcast { view, relay_maps, ingest, held, orders, .. } = &mut *self.0;
        let is_current = !relay_maps.has_changed()
            && Arc::ptr_eq(&view.banned, &ingest.bans.banned)
            && Arc::ptr_eq(&view.fresh_from, &held.fresh_from);
        if !is_current {
            *view = make_view(relay_maps, ingest, held);
            return Some(Order::View(view.clone()));
        }
        ingest.assembly.poll_order().or_else(|| orders.pop_front())
    }

    fn takes_job(&mut self, now: Time) -> bool {
        self.0.jobs.hands_out(now)
    }
}

pub(super) fn make_view(relay_maps: &mut RelayMaps, ingest: &Ingest, held: &Held) -> View {
    let (maps, seats) = relay_maps.routes();
    View { maps, seats, banned: ingest.bans.banned.clone(), fresh_from: held.fresh_from.clone() }
}

impl Broadcast {
    /// Takes datagrams from the network. The more at once, the less each costs.
    pub fn receive_datagrams(&mut self, link: &mut Link, datagrams: &[&[u8]]) {
        self.run_shard(link, |shard| shard.receive_datagrams(datagrams));
        self.send_runs(link);
    }

    /// Takes one packet that has already been parsed. It goes the same way as its datagram would.
    pub fn receive(&mut self, link: &mut Link, packet: Packet) {
        self.run_shard(link, |shard| shard.receive(packet));
    }

    /// Gives the shard a turn, after which the table of sets is up to date.
    pub(super) fn run_shard(&mut self, link: &mut Link, work: impl FnOnce(&mut Turn)) {
        let mut shard = self.shard.take().expect("the core answers a report only with orders");
        shard.run(&mut Inline(self, link), work);
        self.shard = Some(shard);
    }

    /// Has the shard carry out the orders that wait for it.
    pub(super) fn give_orders(&mut self, link: &mut Link) {
        self.run_shard(link, |_| {});
    }

    pub(super) fn shard(&self) -> &Shard {
        self.shard.as_ref().expect("the core answers a report only with orders")
    }

    fn handle_report(&mut self, link: &mut Link, report: Report) {
        let (env, out) = (&link.env, &mut link.out);
        match report {
            Report::Unknown(from, shred) => _ = self.look_for_conflict(link, from, &shred.into()),
            Report::Seen(route, shred) => self.handle_seen(link, route, &shred),
            Report::Progress(progress) => self.ingest.assembly.note_progress(progress),
            Report::Rebuilt { coded, garblers } => self.handle_rebuilt(link, coded, garblers),
            Report::Invalid(header) => self.handle_invalid(link, &header),
            Report::Pushed(pushed) => self.partners.note_pushes(env.now, pushed),
            Report::Router(notice) => self.relay_maps.hear(env, out, notice),
            Report::LacksMap(peer, slot, id) => {
                let request = Message::Request(out.nonce(env), Request::RelayMap(slot, id));
                out.send_message(env, peer, &request);
            }
            Report::Job(job) => self.jobs.push(Work::OfShard(job)),
            Report::Referred(why, came) => self.handle_referred(link, why, came),
            Report::Received { from, route, shred, is_useful } => {
                if route == Route::Repair && is_useful {
                    self.fetcher.got_shred(env, out, from, shred.signed_header());
                }
                if out.is_following() {
                    self.outputs.push_back(Output::Received { from, route, shred, is_useful });
                }
            }
            Report::Lent(loan, shreds) => self.handle_lent(link, loan, shreds),
        }
    }

    fn handle_seen(&mut self, link: &mut Link, route: Route, shred: &VerifiedShred) {
        let (header, slot) = (shred.signed_header(), shred.signed_header().slot);
        self.tell_set_seen(shred);
        self.ingest.assembly.note_seen(shred);
        link.env.expect_blocks();
        if route.is_repair() {
            return;
        }
        self.note_block_begun(link, slot, false);
        self.relay_maps.stripes.note_wave(&link.env, slot);
        if !is_fed(&link.env, &link.out, slot) {
            self.feedback.judge.set_seen(&link.env, slot);
            self.feedback.service.note_set(link.env.now, slot);
            self.partners.statuses.note_set(link.env.now);
            self.leader.turns.note_set(link.env.now, header);
        }
    }

    /// Tells the layer above of a set that is about to enter the table.
    pub(super) fn tell_set_seen(&mut self, shred: &Shred) {
        let (header, assembly) = (shred.signed_header(), &self.ingest.assembly);
        let number = header.number.checked_sub(1);
        let before = number.and_then(|it| assembly.find(header.slot, Some(it), header.previous));
        let is_tied = before.is_some_and(|set| set.header.signer == header.signer)
            && assembly.conflict(header).is_none();
        self.outputs.push_back(Output::SetSeen { shred: shred.clone(), is_tied });
    }

    fn handle_rebuilt(
        &mut self,
        link: &mut Link,
        coded: Arc<CodedSet>,
        garblers: Vec<ValidatorIndex>,
    ) {
        if !garblers.is_empty() {
            self.ingest.bans.ban(link.env.now, &garblers);
            self.orders.push_back(Order::Purge(garblers));
        }
        if !self.ingest.assembly.note_rebuilt(coded.header()) {
            return;
        }
        if !is_fed(&link.env, &link.out, coded.header().slot) {
            self.note_wave_served(link, &coded);
        }
        self.fetcher.got_set(&link.env, coded.header());
        self.give_out(coded);
    }

    /// Keeps a rebuilt set for the partners, and notes how its wave came.
    fn note_wave_served(&mut self, link: &Link, coded: &Arc<CodedSet>) {
        let (env, header) = (&link.env, coded.header());
        let set = self.ingest.assembly.find(header.slot, Some(header.number), header.id());
        let is_direct = set.is_some_and(|set| set.is_direct);
        if let Some(set) = set.filter(|set| !is_direct && !set.repaired) {
            self.relay_maps.stripes.note_rebuilt(env, header, &set.arrived);
        }
        self.partners.pushes.keep(env, coded);
        if let Some(trees) = self.relay_maps.first_wave(env, header.slot).cloned() {
            self.relay_maps.record.note_first_wave(env, &trees);
        } else if is_direct && !env.cluster.uses_stripes() {
            self.note_direct_wave(link, header.slot);
        }
    }

    /// Gives a whole set to the layer above, followed at once by any block that the set completes.
    pub(super) fn give_out(&mut self, coded: Arc<CodedSet>) {
        let slot = coded.header().slot;
        self.outputs.push_back(Output::Set(coded));
        self.outputs.extend(self.ingest.assembly.unclaimed(slot).map(Output::Whole));
    }

    fn handle_invalid(&mut self, link: &Link, header: &SignedHeader) {
        if !self.ingest.assembly.note_invalid(header) {
            return;
        }
        self.fetcher.got_set(&link.env, header);
        // A set that only an id vouches for says nothing about the slot's leader.
        if link.env.signer(header.slot) == Ok(header.signer) {
            self.outputs.push_back(Output::Invalid(header.slot));
        }
    }
}
