//! The way of a bare shred, and when it is *vetted*: checked to have a good MAC from the member that owes it.
//!
//! Vetting costs more than everything else that a leaf does with a shred, so it is deferred until a set fails its check.
//! After that, every bare shred is vetted at once for a while, and for as long as anyone is banned. Whoever forges shreds
//! can therefore cost a node that much work, and little more.

use std::time::Duration;

use kestrel_link::io::outcome::{Accepted, DropReason};
use kestrel_link::time::ms;
use kestrel_link::wire::packet::{Packet, UnhashedBarePacket};
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::Place;

use crate::parked::{Awaited, Waiting};
use crate::router::UnknownMap;
use crate::seam::{Handover, SetKey};
use crate::shard::{Outcome, Turn};

/// How long bare shreds are vetted at once after a set has failed its check.
const EAGER_VETTING_PERIOD: Duration = ms(10_000);

impl Turn<'_> {
    /// Deals with a bare shred without authenticating it, if that can do no harm (I7).
    pub(super) fn handle_unvetted(&mut self, bare: &UnhashedBarePacket) -> Option<Outcome> {
        // Anyone can make a key that starts like another's, so only a packet's MAC shows whether it is a garbler's.
        if !self.shard.view.banned.is_empty() {
            return None;
        }
        let (env, out) = self.core.port();
        let may_defer = env.now >= self.shard.vets_until;
        match self.shard.sets.insert_unvetted(env, out, bare, may_defer) {
            Some(outcome) => Some(self.act_on(outcome)),
            None if may_defer && self.shard.parked.park_unvetted(bare) => {
                Some(Ok(Accepted::ShredParked))
            }
            None => None,
        }
    }

    /// Vets an authentic bare shred, and adds it to its set. It is parked if its header, or the relay map that it must be
    /// vetted by, is not known yet.
    pub(super) fn handle_authentic_bare(
        &mut self,
        came: &Handover,
        bare: &UnhashedBarePacket,
    ) -> Outcome {
        let Place { slot, number, set: id, .. } = bare.shred.place;
        let (now, live) = (self.core.env().now, self.core.env().schedule().live(slot));
        if self.shard.view.banned.contains(&came.from) {
            return Err(DropReason::ShredFromGarbler);
        } else if now < live.start {
            return Err(DropReason::Early);
        } else if now >= live.end {
            return Err(DropReason::ShredLate);
        }
        if self.shard.sets.has(SetKey { slot, number, id }) {
            self.vet(came, bare)
        } else if self.shard.sets.has_number(slot, number) {
            // A bare shred proves nothing against its leader. Its relay has the whole one.
            Err(DropReason::ShredOtherVersion)
        } else {
            self.park_bare(Awaited::Set(id), came)
        }
    }

    fn vet(&mut self, came: &Handover, bare: &UnhashedBarePacket) -> Outcome {
        let ((env, out), sets) = (self.core.port(), &mut self.shard.sets);
        let Place { slot, number, index, .. } = bare.shred.place;
        let is_owed = match bare.map {
            RelayMapId::DIRECT => Ok(env.signer(slot).as_ref() == Ok(env.cluster.key(came.from))),
            map => self.shard.router.expects(env, (came.from, map), (slot, number, index)),
        };
        let inserted = match is_owed {
            Ok(true) => Some(sets.insert_vetted(env, out, came.from, bare)),
            Ok(false) => return Err(DropReason::ShredNotFromParent),
            // Asking for the map may take long, and most sets turn out to need no vetting.
            Err(UnknownMap(_)) => sets.insert_unvetted(env, out, bare, true),
        };
        match inserted {
            Some(outcome) => self.act_on(outcome),
            None => self.park_bare(Awaited::RelayMap(slot, bare.map), came),
        }
    }

    fn park_bare(&mut self, awaited: Awaited, came: &Handover) -> Outcome {
        self.park(awaited, came).then_some(Accepted::ShredParked).ok_or(DropReason::OverBudget)
    }

    /// Has the packets vetted that were taken out of a set which failed its check.
    pub(super) fn recheck(&mut self, unvetted: Vec<Packet>) {
        self.shard.vets_until = self.core.env().now + EAGER_VETTING_PERIOD;
        self.shard.again.extend(unvetted.into_iter().map(Waiting::Packet));
    }
}
