//! The way of an authentic whole shred: let its set in, relay it, and add it to the set.

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::outcome::Accepted;
use kestrel_link::io::outputs::IP_UDP_BYTES;
use kestrel_link::wire::packet::Route;
use kestrel_shred::{Shred, SignedHeader, VerifiedShred};

use crate::answers::Claim;
use crate::parked::Awaited;
use crate::router::UnknownMap;
use crate::seam::{Handover, Report, SetKey};
use crate::shard::{Outcome, Turn};

impl Turn<'_> {
    /// Returns `None` if the shred is the core's business.
    pub(super) fn handle_whole(
        &mut self,
        came: &Handover,
        route: Route,
        shred: &Shred,
    ) -> Option<Outcome> {
        let header = shred.signed_header();
        let expected = match route {
            Route::Repair => Some(self.shard.asked.expected(self.core.env().now, header.id())?),
            _ => None,
        };
        if let Some(known) = self.shard.sets.header_of(shred) {
            let verified = known.admit(shred.clone()).expect("it was found by its set id");
            return Some(self.take_whole(came, route, verified, false));
        }
        let may_enter = expected.map_or_else(|| self.may_admit(header), |it| it >= Claim::Named);
        (may_enter && self.checks_for(came.from)).then(|| {
            self.tell(Report::Unknown(came.from, shred.clone()));
            let (env, out) = self.core.port();
            let header = self.shard.signatures.verify_header(env, out, came.from, header)?;
            let verified = header.admit(shred.clone()).expect("the header is the shred's own");
            let is_new = self.shard.sets.enter(header);
            self.tell(Report::Seen(route, verified.clone()));
            self.take_whole(came, route, verified, is_new)
        })
    }

    /// Whether the shard itself checks the signatures that `from` sends.
    fn checks_for(&mut self, from: ValidatorIndex) -> bool {
        (!from.is_guest() || self.out().is_upstream(from))
            && !self.shard.signatures.has_forged(from)
    }

    /// Whether a new set may enter if its signature is good, whatever else the core knows (I2). That is so for what the
    /// leader of a live slot sends within the rules, if it fits with the sets that are here.
    fn may_admit(&self, header: &SignedHeader) -> bool {
        let (env, sets, slot) = (self.core.env(), &self.shard.sets, header.slot);
        let may_begin =
            || slot >= self.shard.view.fresh_from[slot] && !env.schedule().is_jumped(slot);
        env.schedule().live(slot).contains(&env.now)
            && slot >= env.first_known_slot
            && env.signer(slot) == Ok(header.signer)
            && env.cluster.allows(header, env.cluster.max_block_bytes(slot))
            && (sets.has_slot(slot) || may_begin())
            && !sets.has_rival(header)
    }

    /// Keeps a packet until `awaited` comes, and returns whether there was room for it.
    pub(super) fn park(&mut self, awaited: Awaited, came: &Handover) -> bool {
        self.shard.parked.park(self.core.env(), awaited, came.from, came.packet.clone())
    }

    /// Relays and uses a shred of a set that has entered. If the set `is_new`, it has done so with this shred.
    pub(super) fn take_whole(
        &mut self,
        came: &Handover,
        route: Route,
        shred: VerifiedShred,
        is_new: bool,
    ) -> Outcome {
        let (from, header) = (came.from, *shred.signed_header());
        if is_new {
            self.shard.release(Awaited::Set(header.id()));
        }
        self.relay_if_owed(came, route, &shred);
        let (env, out) = self.core.port();
        let index = shred.index();
        let outcome = self.shard.sets.insert_whole(env, out, route, shred);
        let is_useful = outcome.is_useful();
        if is_useful {
            out.note_heard(env, from);
        }
        if route == Route::Push && is_useful {
            let pushed = &mut self.shard.pushed;
            pushed.bytes += came.packet.wire_len() + IP_UDP_BYTES;
            if pushed.helpers.last() != Some(&from) {
                pushed.helpers.push(from);
            }
        }
        if route == Route::Repair || self.out().is_following() {
            self.shard.asked.note((from, route), (SetKey::of(&header), index), is_useful);
        }
        self.act_on(outcome).map(|it| if route.is_repair() { Accepted::ShredRepaired } else { it })
    }

    /// Relays a shred, or parks its packet until its map is known.
    fn relay_if_owed(&mut self, came: &Handover, route: Route, shred: &VerifiedShred) {
        let ((env, out), header) = (self.core.port(), shred.signed_header());
        if env.signer(header.slot) != Ok(header.signer) {
            return;
        } else if route == Route::DIRECT && came.from == env.cluster.leader(header.slot) {
            return self.shard.sets.note_direct(SetKey::of(header));
        }
        match self.shard.router.relay(env, out, (came.from, route), shred) {
            Ok(notice) => self.tell_notice(notice),
            Err(UnknownMap(id)) => {
                out.count(Counter::UnknownMapShreds);
                self.park(Awaited::RelayMap(header.slot, id), came);
            }
        }
    }
}
