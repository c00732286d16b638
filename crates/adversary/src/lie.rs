//! What a relay says when it lies.
//!
//! | it is asked | it answers | so that |
//! | --- | --- | --- |
//! | where it is | in a zone that the liars outweigh | the liars take that zone over ([`Plan`]) |
//! | who failed it | every honest validator | they are demoted |
//! | how much arrives | everything | leaders send fewer shreds |
//! | what it has of a block | nothing | leaders and partners spend their spare capacity |
//! | for a round trip, as a landmark | late, if the asker is rich | the rich cannot defend the poor |
//!
//! A validator takes most of a minute to believe that a round trip has grown, and an attacker can
//! wait that long. So a landmark lies from the start of the run, and not only from that of its fault.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use kestrel_protocol::{
    Body, Cluster, Layout, Message, Probe, Report, Status, StripeSet, ValidatorIndex,
};
use kestrel_scenario::script::{Script, ScriptedFault};
use kestrel_scenario::time::{MILLI, Micros, NEVER, Span};
use kestrel_shred::Slot;

use crate::capture::{LANDMARK_DELAY, Plan};
use crate::outbox::Outbox;

/// How often a liar tells its whole circle that it lacks everything. That keeps their pushes going.
const CLAIM_PERIOD: Micros = 40 * MILLI;

pub(crate) struct Liar {
    script: Arc<Script>,
    cluster: Arc<Cluster>,
    node: usize,
    span: Span,
    /// The plan for each epoch so far, by its first slot.
    plans: BTreeMap<Slot, Plan>,
    /// The answers of the last [`LANDMARK_DELAY`], each with its time and its receiver.
    delayed: VecDeque<(Micros, usize, Body)>,
    /// The peers that its node has probed before the first slot, or has had as partners. Any of them may heed a status.
    circle: BTreeSet<usize>,
    claim_at: Micros,
    seats: Option<Message>,
}

impl Liar {
    pub fn new(
        script: &Arc<Script>,
        cluster: &Arc<Cluster>,
        node: usize,
        fault: &ScriptedFault,
    ) -> Option<Self> {
        fault.kind.lies().then(|| Self {
            script: script.clone(),
            cluster: cluster.clone(),
            node,
            span: fault.span,
            plans: BTreeMap::new(),
            delayed: VecDeque::new(),
            circle: BTreeSet::new(),
            claim_at: 0,
            seats: None,
        })
    }

    /// Sends a lie in place of `body` if that is worth lying about, and returns whether it was.
    pub fn replace(&mut self, now: Micros, to: usize, body: &Body, out: &mut Outbox) -> bool {
        let Body::Message(bytes) = body else { return false };
        match Message::parse(bytes) {
            Ok(Message::Alive(_, _, None, _)) if now < self.span.until => {
                let is_rich = self.plan(now, to).is_some_and(|(plan, rank)| rank < plan.first_poor);
                self.delayed.extend(is_rich.then(|| (now + LANDMARK_DELAY, to, body.clone())));
                return is_rich;
            }
            Ok(Message::Probe(_, Probe { report_for: None, .. })) if now < 0 => {
                self.circle.insert(to);
                return false;
            }
            // A fault from slot 0 also covers the reports on which that slot is planned.
            _ if !self.span.contains(now.max(0)) => return false,
            Ok(Message::Alive(nonce, challenge, Some(_), own)) => {
                out.seal(to, Message::Alive(nonce, challenge, self.report(now), own).encode())
            }
            Ok(Message::Wish(nonce, mut wish)) => {
                wish.stripes.iter_mut().for_each(|(_, stripes)| *stripes = StripeSet::ALL);
                out.seal(to, Message::Wish(nonce, wish).encode());
                out.seal(to, self.all_spare_seats().encode())
            }
            Ok(Message::Status(_)) if now < self.claim_at => {}
            Ok(Message::Status(Status { until, .. })) => {
                self.claim_at = now + CLAIM_PERIOD;
                self.circle.insert(to);
                let body =
                    Message::Status(Status { until, spare_mbit: u16::MAX, ..Status::default() })
                        .encode();
                self.circle.iter().for_each(|&peer| out.seal(peer, body.clone()));
            }
            _ => return false,
        }
        true
    }

    /// Claims as many spare seats as heads would accept. All liars begin with the same stripes, to fill those.
    fn all_spare_seats(&mut self) -> &Message {
        self.seats.get_or_insert_with(|| {
            let epoch = self.cluster.epoch(Slot(0));
            let layout = Layout::new(&self.cluster, epoch);
            let rank = layout.rank(ValidatorIndex(self.node as u32));
            let free = |rank| {
                StripeSet::ALL.without(layout.seats(rank)).iter().take(layout.spare_room(rank))
            };
            Message::Seats(epoch.short_digest(), rank.into_iter().flat_map(free).collect())
        })
    }

    /// Sends the delayed answers that are due.
    pub fn tick(&mut self, now: Micros, out: &mut Outbox) {
        while let Some((_, to, body)) = self.delayed.pop_front_if(|next| next.0 <= now) {
            out.seal(to, body);
        }
    }

    pub fn next_deadline(&self) -> Micros {
        self.delayed.front().map_or(NEVER, |&(at, ..)| at)
    }

    fn report(&mut self, now: Micros) -> Option<Report> {
        let (plan, rank) = self.plan(now, self.node)?;
        Some(Report {
            position: plan.positions[rank]?,
            delivery_percent: Some(100),
            suspects: plan.accused.clone(),
        })
    }

    /// The plan for the running epoch and the rank of `node` in it, if the node is a member.
    fn plan(&mut self, now: Micros, node: usize) -> Option<(&Plan, usize)> {
        let Self { script, cluster, plans, .. } = self;
        let epoch = cluster.epoch(script.slot_at(now));
        let lies = |node| script.faults_of(node).any(|(_, fault)| fault.kind.lies());
        let plan = plans.entry(epoch.spec().first_slot);
        let plan = plan.or_insert_with(|| Plan::new(script, cluster, epoch, lies));
        Some((plan, epoch.rank(ValidatorIndex(node as u32))?))
    }
}
