//! Misbehaving nodes, made by wrapping an honest one from outside.
//!
//! An [`Adversary`] sees each packet that its node sends, and drops it, alters it or lets it pass.
//! It also sends packets of its own. It does no I/O and draws from the scenario's seed, and the
//! simulator and real clusters both use it. A runner does four things:
//!
//! - It hands every packet from the node to [`Adversary::pass`] or [`Adversary::pass_to_guest`].
//! - It calls [`Adversary::tick`] at [`Adversary::next_deadline`].
//! - It sends whatever [`Adversary::poll_send`] returns, and records what
//!   [`Adversary::poll_cheated`] returns.
//! - It has the node publish a slot's finalized version as usual, if the slot
//!   [is one that is published](kestrel_scenario::script::ScriptedSlot::is_published).
//!
//! All times are true times, not those of the node's own clock.

mod broken;
mod capture;
mod decoys;
mod equivocate;
mod frame;
mod hoard;
mod jam;
mod leech;
mod lie;
mod mislead;
mod noise;
mod outbox;
mod plot;
#[cfg(test)]
mod tests;
mod timetable;
mod usurp;
mod withhold;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use kestrel_protocol::{
    Authenticator, Body, Cluster, Compute, NodeKeys, Route, Train, ValidatorIndex,
};
use kestrel_scenario::rng::{self, Rng};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::Script;
use kestrel_scenario::time::{Micros, NEVER, Span};
use kestrel_shred::{BareShred, Place, Shred, Slot};

use crate::equivocate::Equivocator;
use crate::hoard::Hoarder;
use crate::jam::Jammer;
use crate::leech::Leech;
use crate::lie::Liar;
use crate::mislead::Misleader;
use crate::noise::Noise;
use crate::outbox::{Outbox, flipped};
pub use crate::outbox::{Sending, Traffic};
use crate::timetable::Timetable;
use crate::usurp::Usurper;
use crate::withhold::{Withholder, carried_slot};

/// All the misbehaviour that the script has for one node.
pub struct Adversary {
    cluster: Arc<Cluster>,
    node: usize,
    rng: Rng,
    withholders: Vec<Withholder>,
    liars: Vec<Liar>,
    leeches: Vec<Leech>,
    misleaders: Vec<Misleader>,
    garbles: Vec<Span>,
    noises: Vec<Noise>,
    equivocators: Vec<Equivocator>,
    timetables: Vec<Timetable>,
    hoarders: Vec<Hoarder>,
    jammers: Vec<Jammer>,
    usurpers: Vec<Usurper>,
    outbox: Outbox,
}

impl Adversary {
    /// The adversary for `node`, whose process starts at `now`, or `None` if the node is honest
    /// throughout the run.
    pub fn new(
        script: &Arc<Script>,
        cluster: &Arc<Cluster>,
        node: usize,
        compute: &dyn Compute,
        now: Micros,
    ) -> Option<Self> {
        let faults = || script.faults_of(node).filter(|(_, fault)| fault.kind.is_dishonest());
        let cheats =
            || script.slots.iter().filter(|slot| slot.leader == node && slot.cheat.is_some());
        if faults().next().is_none() && cheats().next().is_none() {
            return None;
        }
        let garbling = faults().filter(|(_, fault)| matches!(fault.kind, FaultKind::Garble { .. }));
        let to_come = || cheats().filter(|slot| script.publish_at(slot) >= now);
        let genesis = cluster.clock().genesis;
        let own = NodeKeys::from(script.test_key(node));
        let pair_keys = compute.pair_keys(cluster, &own, &Vec::from_iter(cluster.indices()));
        let authenticator = Authenticator::with_keys(&own.key, pair_keys);
        let misleaders = faults().filter_map(|(_, it)| Misleader::new(script, cluster, node, it));
        let mut misleaders = Vec::from_iter(misleaders);
        misleaders.sort_by_key(Misleader::stalls);
        Some(Self {
            misleaders,
            cluster: cluster.clone(),
            node,
            rng: rng::stream(script.scenario.seed, "mischief", node as u64),
            withholders: faults().filter_map(|(_, fault)| Withholder::new(script, fault)).collect(),
            liars: faults()
                .filter_map(|(_, fault)| Liar::new(script, cluster, node, fault))
                .collect(),
            leeches: faults()
                .filter_map(|(_, fault)| Leech::new(script, node, fault, compute, (genesis, now)))
                .collect(),
            garbles: garbling.map(|(_, fault)| fault.span).collect(),
            noises: faults()
                .filter_map(|(_, fault)| Noise::new(script, node, fault, genesis, now))
                .collect(),
            equivocators: to_come().filter_map(|slot| Equivocator::new(script, slot)).collect(),
            timetables: to_come()
                .filter_map(|slot| Timetable::new(script, cluster, slot))
                .collect(),
            hoarders: cheats().filter_map(|slot| Hoarder::new(script, slot, now)).collect(),
            jammers: to_come().filter_map(|slot| Jammer::new(script, cluster, slot)).collect(),
            usurpers: (script.usurped.iter())
                .filter(|slot| slot.leader == node && script.publish_at(slot) >= now)
                .map(|slot| Usurper::new(script, slot))
                .collect(),
            outbox: Outbox {
                authenticator,
                sends: VecDeque::new(),
                cheated: VecDeque::new(),
                clocks: BTreeMap::new(),
            },
        })
    }

    /// Takes a packet that the honest node wants to send, and drops it, alters it or lets it pass.
    pub fn pass(&mut self, now: Micros, to: usize, packet: Body) {
        self.outbox.note_clock(now, to, &packet);
        let Some(packet) = self.mislead(now, to, packet) else { return };
        let during = |spans: &[Span]| spans.iter().any(|span| span.contains(now));
        let leads =
            |shred: &Shred| self.cluster.leader(shred.signed_header().slot).get() == self.node;
        if self.liars.iter_mut().any(|liar| liar.replace(now, to, &packet, &mut self.outbox)) {
            return;
        }
        if let Body::Bare(map, shred) = &packet
            && let Place { slot, number, index, set } = shred.place()
            && let Some(cheat) = self.equivocators.iter_mut().find(|cheat| cheat.slot() == slot)
        {
            if Route::Tree(*map) == Route::DIRECT {
                let shred = (set, (number, index), &packet);
                return cheat.pass(now, to, Route::DIRECT, shred, &mut self.outbox);
            }
            cheat.note_sent(now, Route::Tree(*map), (number, index), &mut self.outbox);
        }
        match &packet {
            body if self.hoarders.iter().any(|cheat| cheat.hides(to, body)) => {}
            body if self.jammers.iter().any(|cheat| cheat.hides(body)) => {}
            body if self.timetables.iter().any(|cheat| cheat.hides(body)) => {}
            Body::Shred(route @ (Route::Tree(_) | Route::Head(_)), shred) if leads(shred) => {
                let header = shred.signed_header();
                let shred = (header.id(), (header.number, shred.index()), &packet);
                match self.equivocators.iter_mut().find(|cheat| cheat.slot() == header.slot) {
                    Some(cheat) => cheat.pass(now, to, *route, shred, &mut self.outbox),
                    None => self.outbox.seal(to, packet),
                }
            }
            body if self.withholders.iter().any(|it| it.withholds(now, to, body)) => {}
            body if during(&self.garbles) && carried_slot(body).is_some() => {
                self.outbox.seal(
                    to,
                    match body {
                        Body::Shred(route, shred) => {
                            Body::Shred(*route, garbled(shred, &mut self.rng))
                        }
                        Body::Bare(map, shred) => {
                            let payload = flipped(shred.payload(), &mut self.rng).into();
                            Body::Bare(*map, BareShred::new(shred.place(), payload))
                        }
                        Body::Message(bytes) => Body::Message(flipped(bytes, &mut self.rng).into()),
                    },
                );
            }
            _ => self.outbox.seal(to, packet),
        }
    }

    /// The same for a packet to a follower or an upstream. Returns what is to be sent in its place.
    pub fn pass_to_guest(&mut self, now: Micros, to: usize, packet: Body) -> Option<Body> {
        self.outbox.note_clock(now, to, &packet);
        let packet = self.leeches.iter_mut().fold(packet, |it, leech| leech.alter(now, to, it));
        let is_hidden = self.withholders.iter().any(|it| it.withholds(now, to, &packet))
            || self.hoarders.iter().any(|cheat| cheat.hides(to, &packet))
            || self.jammers.iter().any(|cheat| cheat.hides(&packet))
            || self.timetables.iter().any(|cheat| cheat.hides(&packet));
        (!is_hidden).then_some(packet)
    }

    /// Shows it the datagrams that leave, so that it can replay those for members.
    pub fn note_sent(&mut self, train: &Train) {
        for noise in self.noises.iter_mut().filter(|it| it.replays() && !train.to.is_guest()) {
            train.clone().for_each(|it| noise.remember(train.to.get(), &it, &mut self.rng));
        }
    }

    /// What is left of `packet` once each of the node's ways of misleading leaders has had its turn.
    fn mislead(&mut self, now: Micros, to: usize, packet: Body) -> Option<Body> {
        if self.misleaders.is_empty() || !matches!(packet, Body::Message(_)) {
            return Some(packet);
        }
        if let Some(receipt) = self.misleaders.iter().find_map(|it| it.false_receipt(now)) {
            self.outbox.seal(to, receipt);
        }
        self.misleaders.iter_mut().try_fold(packet, |it, by| by.alter(now, to, it))
    }

    /// Sends whatever is due. Calling this early is harmless.
    pub fn tick(&mut self, now: Micros) {
        self.noises.iter_mut().for_each(|noise| noise.tick(now, &mut self.rng, &mut self.outbox));
        self.leeches.iter_mut().for_each(|leech| leech.tick(now, &mut self.rng, &mut self.outbox));
        self.liars.iter_mut().for_each(|liar| liar.tick(now, &mut self.outbox));
        self.misleaders.iter_mut().for_each(|it| it.tick(now, &mut self.outbox));
        self.equivocators.retain_mut(|cheat| cheat.tick(now, &mut self.outbox));
        self.timetables.retain_mut(|cheat| cheat.tick(now, &mut self.outbox));
        self.hoarders.iter_mut().for_each(|cheat| cheat.tick(now, &mut self.outbox));
        self.jammers.retain_mut(|cheat| cheat.tick(now, &mut self.outbox));
        self.usurpers.retain(|cheat| cheat.tick(now, &mut self.outbox));
    }

    /// When to call [`Self::tick`] next, or [`NEVER`] if there is no need. Any other call may
    /// change this.
    pub fn next_deadline(&self) -> Micros {
        (self.noises.iter().map(Noise::next_deadline))
            .chain(self.leeches.iter().map(Leech::next_deadline))
            .chain(self.liars.iter().map(Liar::next_deadline))
            .chain(self.misleaders.iter().map(Misleader::next_deadline))
            .chain(self.equivocators.iter().map(Equivocator::next_deadline))
            .chain(self.timetables.iter().map(Timetable::next_deadline))
            .chain(self.hoarders.iter().map(Hoarder::next_deadline))
            .chain(self.jammers.iter().map(Jammer::next_deadline))
            .chain(self.usurpers.iter().map(Usurper::next_deadline))
            .fold(NEVER, Micros::min)
    }

    /// The next datagram to put on the link, and the node that it is for.
    ///
    /// The honest node has keys for the members of `known`, which may lack later epochs. What is for any other is sealed here.
    pub fn poll_send(&mut self, known: &Cluster) -> Option<(usize, Sending)> {
        Some(match self.outbox.sends.pop_front()? {
            (to, Sending::Body(body)) if to >= known.keys().len() => {
                let datagram = self.outbox.authenticator.seal(ValidatorIndex(to as u32), body);
                (to, Sending::Traffic(Traffic::Datagram(datagram)))
            }
            other => other,
        })
    }

    /// A slot whose cheat has now been sent in full.
    pub fn poll_cheated(&mut self) -> Option<Slot> {
        self.outbox.cheated.pop_front()
    }
}

/// A well-formed shred that differs from `shred` in one random bit.
fn garbled(shred: &Shred, rng: &mut Rng) -> Shred {
    loop {
        if let Ok(garbled) = Shred::parse(&flipped(shred.as_bytes(), rng)) {
            return garbled;
        }
    }
}
