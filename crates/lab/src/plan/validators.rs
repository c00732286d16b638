//! The plan as the nodes see it: the validator file and the leader schedule.

use std::net::{Ipv4Addr, SocketAddr};

use kestrel_protocol::{Cluster, Validator, ValidatorFile};
use kestrel_shred::Slot;

use super::Plan;
use crate::scenario::ScenarioError;

impl Plan {
    /// The file that every node is given. A node's number is its validator index.
    pub fn validator_file(
        &self,
        genesis_unix_ms: u64,
        address_of: impl Fn(usize) -> SocketAddr,
    ) -> ValidatorFile {
        let validators = self.world.nodes.iter().enumerate().map(|(index, node)| Validator {
            key: self.test_key(index).public(),
            stake: node.stake,
            address: address_of(index),
            link_mbit: node.link_mbit,
        });
        ValidatorFile {
            slot_ms: self.scenario.slot_ms,
            max_block_bytes: self.scenario.max_block_len() as usize,
            protocol: self.settings.clone(),
            ..ValidatorFile::new(self.cluster, genesis_unix_ms, validators.collect())
        }
    }

    /// The cluster with made-up addresses, for when no packet meets a socket.
    pub fn offline_cluster(&self, genesis_unix_ms: u64) -> Result<Cluster, ScenarioError> {
        let address_of = |node| (Ipv4Addr::from_bits(node as u32), 1).into();
        Cluster::new(self.validator_file(genesis_unix_ms, address_of))
            .map_err(|error| ScenarioError::Invalid(error.to_string()))
    }

    /// The leader of each slot. The schedule depends on neither addresses nor the genesis time.
    pub(super) fn leaders(&self) -> Result<Vec<usize>, ScenarioError> {
        let cluster = self.offline_cluster(0)?;
        Ok((0..self.scenario.slots).map(|slot| cluster.leader(Slot(slot)).get()).collect())
    }
}
