//! The answers of a relay that lies.

use std::sync::Arc;

use kestrel_protocol::{Ack, Body, Cluster, Message, Report};
use kestrel_scenario::script::{Script, ScriptedFault};
use kestrel_scenario::time::{Micros, Span};
use kestrel_shred::Slot;

pub(crate) struct Liar {
    script: Arc<Script>,
    cluster: Arc<Cluster>,
    span: Span,
}

impl Liar {
    pub fn new(
        script: &Arc<Script>,
        cluster: &Arc<Cluster>,
        fault: &ScriptedFault,
    ) -> Option<Self> {
        let (script, cluster) = (script.clone(), cluster.clone());
        fault.kind.lies().then_some(Self { script, cluster, span: fault.span })
    }

    /// What the node says in place of `body`, if that is something worth lying about.
    pub fn falsify(&self, now: Micros, body: &Body) -> Option<Message> {
        let Body::Message(bytes) = body else { return None };
        match Message::parse(bytes).ok().filter(|_| self.span.contains(now))? {
            Message::Alive(nonce, challenge, Some(truth)) => {
                Some(Message::Alive(nonce, challenge, Some(self.report(now, truth))))
            }
            Message::Ack(slot, _) => {
                let mut ack = Ack::new([]);
                ack.lacking_ancestor = Some(1);
                Some(Message::Ack(slot, ack))
            }
            _ => None,
        }
    }

    fn report(&self, now: Micros, truth: Report) -> Report {
        let epoch = self.cluster.epoch(Slot((now.max(0) / self.script.time_of(1.0)) as u64));
        let lies = |node| self.script.faults_of(node).any(|(_, fault)| fault.kind.lies());
        let ranks = 0..epoch.members().len();
        let suspects = ranks.filter(|&rank| !lies(epoch.members()[rank].index.get())).collect();
        Report { delivery_percent: Some(100), suspects, ..truth }
    }
}
