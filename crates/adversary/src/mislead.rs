//! A member that spoils what leaders learn from it, in one way each: it never acknowledges, it answers
//! probes late, or it complains. Unlike a [liar](crate::lie), it may well do its duty as a relay.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_protocol::{Bitmap, Body, Cluster, Message, Receipt, Report, WATCH_BEFORE_SLOT};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{Script, ScriptedFault};
use kestrel_scenario::time::{MILLI, Micros, NEVER};

use crate::outbox::Outbox;

/// Of the answers that are held back, one in this many is given. After a longer run of losses, a leader
/// would conclude that the node had been down.
const ONE_IN: usize = 10;

/// Held answers arrive this long before the asker's slot, which is just before it plans its first wave.
const RELEASE_LEAD: Micros = 80 * MILLI;

pub(crate) struct Misleader {
    script: Arc<Script>,
    cluster: Arc<Cluster>,
    node: usize,
    fault: ScriptedFault,
    /// For each node, how many answers to it have been held back.
    held: Vec<usize>,
    /// The answers that are still to be given, with their receivers, by time. None waits longer than
    /// the fault's delay, or than a leader probes before its slot.
    delayed: BTreeMap<Micros, Vec<(usize, Body)>>,
}

impl Misleader {
    pub fn new(
        script: &Arc<Script>,
        cluster: &Arc<Cluster>,
        node: usize,
        fault: &ScriptedFault,
    ) -> Option<Self> {
        use FaultKind::{Complain, Mute, Stall};
        matches!(fault.kind, Mute {} | Stall { .. } | Complain {}).then(|| Self {
            script: script.clone(),
            cluster: cluster.clone(),
            node,
            fault: fault.clone(),
            held: vec![0; script.world.nodes.len()],
            delayed: BTreeMap::new(),
        })
    }

    /// Whether the node holds messages back, in which case it must see them after all other changes.
    pub fn stalls(&self) -> bool {
        matches!(self.fault.kind, FaultKind::Stall { .. })
    }

    /// What to send now in place of `body`, if anything.
    pub fn alter(&mut self, now: Micros, to: usize, body: Body) -> Option<Body> {
        // A fault from slot 0 also covers the answers on which that slot is planned.
        let (Body::Message(bytes), true) = (&body, self.fault.span.contains(now.max(0))) else {
            return Some(body);
        };
        match (self.fault.kind, Message::parse(bytes)) {
            (FaultKind::Mute {}, Ok(Message::Status(_))) => None,
            (
                FaultKind::Complain {},
                Ok(Message::Alive(nonce, challenge, Some(true_report), own)),
            ) => {
                let suspects = self.all_others(now);
                let report = Report { delivery_percent: Some(0), suspects, ..true_report };
                Some(Message::Alive(nonce, challenge, Some(report), own).encode())
            }
            (FaultKind::Complain {}, Ok(Message::Grant(nonce, mut grant))) => {
                grant.report.delivery_percent = Some(0);
                Some(Message::Grant(nonce, grant).encode())
            }
            (FaultKind::Stall { delay_ms, hold }, Ok(Message::Alive(..) | Message::Grant(..))) => {
                let release = self.release_for(now, to).filter(|_| hold);
                self.held[to] += usize::from(release.is_some());
                if release.is_none() || self.held[to].is_multiple_of(ONE_IN) {
                    let at = release.unwrap_or(now + Micros::from(delay_ms) * MILLI);
                    self.delayed.entry(at).or_default().push((to, body));
                }
                None
            }
            _ => Some(body),
        }
    }

    /// A receipt to go before each message, where it counts in place of the true one. It says that nine datagrams in ten
    /// are lost, that the others queue ever longer, and that the node can take next to nothing.
    pub fn false_receipt(&self, now: Micros) -> Option<Body> {
        let (numbers, held) = ((now / MILLI) as u32, (now / 2) as u32);
        let receipt =
            Receipt { echo: 0, held, numbers, handled: numbers / 10, grant: 1, cause: None };
        (matches!(self.fault.kind, FaultKind::Complain {}) && self.fault.span.contains(now))
            .then(|| Message::Receipt(receipt).encode())
    }

    /// When to give the answers that are held back from `asker`, if it is about to lead.
    fn release_for(&self, now: Micros, asker: usize) -> Option<Micros> {
        let early = RELEASE_LEAD + self.script.world.one_way(self.node, asker);
        let led = self.script.slots.iter().filter(|slot| slot.leader == asker);
        let release = led.map(|slot| self.script.publish_at(slot) - early).find(|&at| at > now);
        release.filter(|&at| at - now <= WATCH_BEFORE_SLOT.as_micros() as Micros)
    }

    /// The ranks of the running epoch's members that the fault does not pick.
    fn all_others(&self, now: Micros) -> Bitmap {
        let members = self.cluster.epoch(self.script.slot_at(now)).members();
        (0..members.len()).filter(|&rank| !self.fault.picks(members[rank].index.get())).collect()
    }

    /// Sends the answers that are due.
    pub fn tick(&mut self, now: Micros, out: &mut Outbox) {
        while let Some(due) = self.delayed.first_entry().filter(|first| *first.key() <= now) {
            due.remove().into_iter().for_each(|(to, body)| out.seal(to, body));
        }
    }

    pub fn next_deadline(&self) -> Micros {
        self.delayed.keys().next().copied().unwrap_or(NEVER)
    }
}
