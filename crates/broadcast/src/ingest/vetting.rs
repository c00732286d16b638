//! When bare shreds are vetted as they arrive, and whose are refused.
//!
//! Vetting a bare shred costs more than everything else that a leaf does with it, so it is deferred
//! until a set fails its check. After that, every bare shred is vetted at once for a while, and
//! for as long as anyone is banned. Whoever forges shreds can therefore cost a node that much work,
//! and little more.

use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::UnhashedBarePacket;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_plane::router::{Router, UnknownMap};
use rustc_hash::{FxHashMap, FxHashSet};

/// How long bare shreds are vetted at once after a set has failed its check.
const EAGER_VETTING_PERIOD: Duration = ms(10_000);

/// How long a relay's bare shreds are refused after it has garbled one.
const GARBLER_BAN: Duration = ms(45_000);

/// What vetting an authentic bare shred showed.
pub(crate) enum Verdict {
    /// It came from this node's parent in its tree.
    FromParent,
    /// Its relay map is not known yet.
    UnknownMap,
}

#[derive(Default)]
pub(crate) struct Vetting {
    eager_until: Time,
    /// Until when each is banned. Only authenticated members get here, which bounds the map.
    garblers: FxHashMap<ValidatorIndex, Time>,
    /// The members that have ever been banned.
    convicted: FxHashSet<ValidatorIndex>,
}

impl Vetting {
    /// Whether a bare shred may be used before it is vetted.
    pub(crate) fn may_defer(&self, now: Time) -> bool {
        now >= self.eager_until
    }

    /// Notes that a set has failed its check.
    pub(crate) fn set_failed(&mut self, now: Time) {
        self.eager_until = now + EAGER_VETTING_PERIOD;
    }

    /// Notes relays whose MAC was on a payload that the leader had not signed.
    pub(crate) fn ban(&mut self, now: Time, garblers: Vec<ValidatorIndex>) {
        self.convicted.extend(&garblers);
        self.garblers.extend(garblers.into_iter().map(|garbler| (garbler, now + GARBLER_BAN)));
    }

    /// Whether any ban is in force. Anyone can make a key that starts like another's, so only a packet's
    /// MAC shows whether it is a garbler's.
    pub(crate) fn has_bans(&self) -> bool {
        !self.garblers.is_empty()
    }

    pub(crate) fn has_convicted(&self) -> bool {
        !self.convicted.is_empty()
    }

    pub(crate) fn is_banned(&self, sender: ValidatorIndex) -> bool {
        self.garblers.contains_key(&sender)
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.garblers.remove(&peer);
        self.convicted.remove(&peer);
    }

    /// Lifts the bans that have run out.
    pub(crate) fn sweep(&mut self, now: Time) {
        self.garblers.retain(|_, until| now < *until);
    }
}

/// Checks that `from`, whose MAC is on `packet`, is the one that owes this node that shred.
pub(crate) fn vet(
    env: &Env,
    router: &mut dyn Router,
    from: ValidatorIndex,
    packet: &UnhashedBarePacket,
) -> Result<Verdict, DropReason> {
    let place = packet.shred.place;
    let is_expected = match packet.map {
        RelayMapId::DIRECT => Ok(env.signer(place.slot).as_ref() == Ok(env.cluster.key(from))),
        map => router.expects(env, (from, map), (place.slot, place.number, place.index)),
    };
    match is_expected {
        Ok(true) => Ok(Verdict::FromParent),
        Ok(false) => Err(DropReason::ShredNotFromParent),
        Err(UnknownMap(_)) => Ok(Verdict::UnknownMap),
    }
}
