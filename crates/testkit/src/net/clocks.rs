//! Nodes whose wall clocks are wrong.

use std::sync::Arc;

use kestrel_protocol::{Cluster, WallOffset};

use crate::net::Net;

impl Net {
    pub fn set_clock(&mut self, node: usize, ahead_ms: i64) {
        self.with(node, |protocol, now| {
            protocol.set_wall_offset(now, WallOffset::from_ms(ahead_ms))
        });
    }

    pub fn restart_with_clock(&mut self, node: usize, ahead_ms: i64) {
        let wrong = Cluster::clone(&self.cluster).with_wall_offset(WallOffset::from_ms(ahead_ms));
        let right = std::mem::replace(&mut self.cluster, Arc::new(wrong));
        self.restart(node, self.nodes[node].disk.clone());
        self.cluster = right;
    }
}
