//! What the core does with the reports of its shards.

use std::sync::Arc;

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::wire::message::{Message, Request};
use kestrel_link::wire::packet::Route;
use kestrel_plane::{Order, Report, SetKey, is_fed};
use kestrel_shred::{CodedSet, Shred, SignedHeader, VerifiedShred};

use crate::broadcast::Broadcast;
use crate::output::Output;

impl Broadcast {
    pub(super) fn handle_report(&mut self, link: &mut Link, report: Report) {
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
            Report::Coded(ticket, set) => self.leader.handle_coded(env.now, ticket, *set),
            Report::Referred(why, came) => self.handle_referred(link, why, came),
            Report::Received(received) => {
                if received.route == Route::Repair && received.useful > 0 {
                    self.fetcher.got_shreds(env, out, &received);
                }
                if out.is_following() {
                    self.outputs.push_back(Output::Received(received));
                }
            }
            Report::Lent(loan, shreds) => self.handle_lent(link, loan, shreds),
        }
    }

    /// The shard's view may have been out of date, and the core or another shard may have let in sets of the slot meanwhile.
    /// A set that conflicts with those stays. It has made its proof, and each number still has only one version unasked.
    fn handle_seen(&mut self, link: &mut Link, route: Route, shred: &VerifiedShred) {
        let (env, header) = (&link.env, shred.signed_header());
        if self.ingest.assembly.header_of(shred).is_some() {
            return;
        }
        let trust = self.fetcher.trust(header.id());
        if self.check_standing(env, header, Ok(false)).is_ok()
            && (trust.is_named() || self.ingest.ration_gaps(env, header.slot).is_ok())
        {
            self.enter_set(link, route, shred);
        } else {
            self.order(Order::Refuse(SetKey::of(header)));
        }
    }

    /// Adds to the table a set that has been let in with `shred`.
    pub(super) fn enter_set(&mut self, link: &mut Link, route: Route, shred: &VerifiedShred) {
        let (header, slot) = (shred.signed_header(), shred.signed_header().slot);
        self.tell_set_seen(shred);
        self.ingest.assembly.note_seen(&link.env, route, shred);
        link.env.expect_blocks();
        if route.is_repair() {
            return;
        }
        self.note_block_begun(link, slot, false);
        self.relay_maps.stripes.note_wave(&link.env, slot);
        if !is_fed(&link.env, &link.out, slot) {
            self.feedback.judge.set_seen(&link.env, slot);
            self.partners.statuses.note_set(link.env.now);
            self.leader.shares.note_set(&link.env, header);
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
            self.order(Order::Purge(garblers));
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
