//! A share of the machines, which one thread at a time takes through a step.

use std::sync::Arc;

use kestrel_scenario::time::{Micros, NEVER};

use crate::context::Stage;
use crate::machine::Machine;
use crate::transit::{Calendar, Mailbox, Outbox};

/// Every node whose number leaves the same remainder. That spreads the busiest over all shards.
pub(crate) struct Shard {
    index: usize,
    pub machines: Vec<Machine>,
    /// By machine: when it has something to do, even if no letter comes.
    wake_at: Vec<Micros>,
    calendar: Calendar,
    pub outbox: Outbox,
}

impl Shard {
    pub fn new(stage: &Arc<Stage>, index: usize, shards: usize) -> Self {
        let nodes = stage.plan.world.nodes.len();
        let own = (index..nodes).step_by(shards);
        Self {
            index,
            wake_at: vec![stage.start; own.len()],
            machines: own.map(|node| Machine::new(stage.clone(), node)).collect(),
            calendar: Calendar::new(stage.start),
            outbox: Outbox::new(shards, nodes),
        }
    }

    /// Runs the step at `now`, and says when the next is needed, here or by what it sent.
    pub fn step(&mut self, now: Micros, mailboxes: &[Mailbox]) -> Micros {
        self.calendar.collect(now, &mailboxes[self.index]);
        let mut letters = self.calendar.due().peekable();
        let nodes = (self.index..).step_by(mailboxes.len());
        for ((machine, wake_at), node) in self.machines.iter_mut().zip(&mut self.wake_at).zip(nodes)
        {
            while let Some(letter) = letters.next_if(|letter| usize::from(letter.to) == node) {
                machine.deliver(letter);
                *wake_at = now;
            }
            if *wake_at <= now {
                *wake_at = machine.step(now, &mut self.outbox);
            }
        }
        drop(letters);
        let wake_at = self.wake_at.iter().copied().fold(NEVER, Micros::min);
        wake_at.min(self.calendar.turn_page()).min(self.outbox.post(mailboxes))
    }

    pub fn is_settled(&self) -> bool {
        self.machines.iter().all(Machine::is_settled)
    }
}
