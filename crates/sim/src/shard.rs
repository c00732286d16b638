//! A shard: a group of machines that one thread at a time takes through a step.

use std::sync::Arc;

use kestrel_scenario::time::{Micros, NEVER};

use crate::context::Shared;
use crate::machine::Machine;
use crate::transit::{ArrivalQueue, Inbound, Outbox};

/// The machines that are [placed](crate::placement) together, in order of their node numbers.
pub(crate) struct Shard {
    index: usize,
    nodes: Vec<usize>,
    pub machines: Vec<Machine>,
    /// For each machine, when it next has something to do even if no packet arrives.
    wake_at: Vec<Micros>,
    arrivals: ArrivalQueue,
    pub outbox: Outbox,
}

impl Shard {
    pub fn new(shared: &Arc<Shared>, index: usize, shards: usize, shard_of: &[u16]) -> Self {
        let nodes = Vec::from_iter((0..shard_of.len()).filter(|&it| shard_of[it] == index as u16));
        Self {
            index,
            wake_at: vec![shared.start; nodes.len()],
            machines: nodes.iter().map(|&node| Machine::new(shared.clone(), node)).collect(),
            arrivals: ArrivalQueue::new(shared.start),
            outbox: Outbox::new(shards, shard_of),
            nodes,
        }
    }

    /// Runs the step at `now`. Returns when the next step is needed, either by this shard or by a
    /// packet that it sent.
    pub fn step(&mut self, now: Micros, inbounds: &[Inbound]) -> Micros {
        self.arrivals.collect(now, &inbounds[self.index]);
        let mut packets = self.arrivals.due().peekable();
        let nodes = self.nodes.iter().copied();
        for ((machine, wake_at), node) in self.machines.iter_mut().zip(&mut self.wake_at).zip(nodes)
        {
            while let Some(packet) = packets.next_if(|packet| usize::from(packet.to) == node) {
                machine.deliver(packet);
                *wake_at = now;
            }
            if *wake_at <= now {
                *wake_at = machine.step(now, &mut self.outbox);
            }
        }
        drop(packets);
        let wake_at = self.wake_at.iter().copied().fold(NEVER, Micros::min);
        wake_at.min(self.arrivals.end_step()).min(self.outbox.post(inbounds))
    }

    pub fn is_settled(&self) -> bool {
        self.machines.iter().all(Machine::is_settled)
    }
}
