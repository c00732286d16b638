//! The script as the nodes see it: the validator file and the leader schedule.

use std::net::{Ipv4Addr, SocketAddr};

use kestrel_protocol::{Cluster, EpochSpec, ScheduleKind, Validator, ValidatorFile};
use kestrel_shred::PublicKey;

use super::Script;
use crate::scenario::ScenarioError;

/// Under consensus, the validator file allows this long for sending the largest block, at least.
const LEAST_SENDING_TIME_MS: u32 = 400;

impl Script {
    /// The file that every node is given. A node's number is its validator index.
    pub fn validator_file(
        &self,
        genesis_unix_ms: u64,
        address_of: impl Fn(usize) -> SocketAddr,
    ) -> ValidatorFile {
        let validators = self.validators(0, address_of);
        let (schedule, slot_ms) = match self.scenario.consensus {
            None => (ScheduleKind::Clock, self.scenario.slot_ms),
            Some(_) => (ScheduleKind::Consensus, self.scenario.slot_ms.max(LEAST_SENDING_TIME_MS)),
        };
        let (leaders, term) = (self.listed_leaders(0), self.scenario.lanes.slots_per_leader);
        // The list has each slot's leaders, and so has the terms in it already.
        let slots_per_leader = if leaders.is_empty() { term } else { term.min(1) };
        ValidatorFile {
            schedule,
            leaders,
            last_slot: self.epochs[0].last_slot,
            slot_ms,
            lanes: self.lanes(),
            slots_per_leader,
            max_block_bytes: self.scenario.max_block_len() as usize,
            protocol: self.settings.clone(),
            ..ValidatorFile::new(self.cluster, genesis_unix_ms, validators)
        }
    }

    /// The leaders that an epoch lists, if consensus opens the slots and knows their leaders ahead.
    fn listed_leaders(&self, epoch: usize) -> Vec<PublicKey> {
        let is_listed = self.scenario.consensus.as_ref().is_some_and(|it| it.leaders_known);
        let slots = self.slots.iter().filter(|it| is_listed && self.epoch_number(it.slot) == epoch);
        slots.map(|slot| self.test_key(slot.leader).public()).collect()
    }

    fn validators(&self, epoch: usize, address_of: impl Fn(usize) -> SocketAddr) -> Vec<Validator> {
        let epoch = &self.epochs[epoch];
        let validators = &self.scenario.validators;
        let follows = |node| validators.sybils_follow && validators.sybil_nodes().contains(&node);
        let entry = |node| Validator {
            key: self.test_key(node).public(),
            transport_key: None,
            stake: if follows(node) { 0 } else { epoch.stakes[node] },
            address: address_of(node),
            link_mbit: self.world.nodes[node].declared_link_mbit,
            books_slots: validators.book_slots,
        };
        epoch.members().map(entry).collect()
    }

    /// The made-up address of `node`, for when no packet meets a socket. The nodes of one of the scenario's machines have
    /// the IP address of its first.
    pub fn offline_address(&self, node: usize) -> SocketAddr {
        let first =
            self.scenario.machines.as_ref().map_or(node, |_| node % self.scenario.network.hosts);
        (Ipv4Addr::from_bits(FIRST_OFFLINE_ADDRESS + first as u32), (1 + node - first) as u16)
            .into()
    }

    /// One of [`epochs`](Self::epochs) as consensus gives it to a node, with made-up addresses.
    pub fn offline_epoch(&self, epoch: usize) -> EpochSpec {
        EpochSpec {
            first_slot: self.epochs[epoch].first_slot,
            last_slot: self.epochs[epoch].last_slot.unwrap_or(EpochSpec::NO_END),
            validators: self.validators(epoch, |node| self.offline_address(node)),
            leaders: self.listed_leaders(epoch),
            max_block_bytes: None,
            features: Default::default(),
            slot_ms: None,
            start_unix_ms: None,
        }
    }

    /// The cluster with every epoch and made-up addresses, for when no packet meets a socket.
    pub fn offline_cluster(&self, genesis_unix_ms: u64) -> Result<Cluster, ScenarioError> {
        self.offline_cluster_with_epochs(genesis_unix_ms, self.epochs.len())
    }

    /// The same cluster as a node knows it that has only the first `count` epochs.
    pub fn offline_cluster_with_epochs(
        &self,
        genesis_unix_ms: u64,
        count: usize,
    ) -> Result<Cluster, ScenarioError> {
        let add = |cluster: Cluster, epoch| cluster.with_epoch(self.offline_epoch(epoch));
        Cluster::new(self.validator_file(genesis_unix_ms, |node| self.offline_address(node)))
            .and_then(|first| (1..count).try_fold(first, add))
            .map_err(|error| ScenarioError::Invalid(error.to_string()))
    }

    /// The leader of each place, up to the slot after the last. The schedule depends on neither
    /// addresses nor the genesis time.
    pub(super) fn leaders(&self) -> Result<Vec<usize>, ScenarioError> {
        let (cluster, lanes) = (self.offline_cluster(0)?, self.lanes());
        let run = self.scenario.consensus.as_ref().map_or(1, |it| it.slots_per_leader.max(1));
        // A run of slots ends with its epoch, since the next may not list its leader.
        let places = (0..=self.scenario.slots).flat_map(|height| {
            let epoch = cluster.epoch_of_slot(self.scenario.slot_of(height));
            let slot = self.scenario.slot_of(height - height % run).max(epoch.spec().first_slot);
            lanes.iter().map(move |lane| lanes.place(slot, lane))
        });
        Ok(places.map(|place| cluster.leader(place).get()).collect())
    }
}

const FIRST_OFFLINE_ADDRESS: u32 = Ipv4Addr::new(10, 0, 0, 1).to_bits();

/// The node whose [`Script::offline_address`] is `address`.
pub fn offline_node(address: SocketAddr) -> Option<usize> {
    let SocketAddr::V4(address) = address else { return None };
    let first = address.ip().to_bits().checked_sub(FIRST_OFFLINE_ADDRESS)?;
    Some(first as usize + usize::from(address.port().checked_sub(1)?))
}
