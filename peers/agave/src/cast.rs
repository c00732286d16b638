//! The cluster that Agave believes it is in: keys, stakes, addresses and leaders.
//!
//! All of it follows from the [`Work`] and the addresses, so two processes agree on it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;

use anyhow::Result;
use peer_work::Work;
use solana_cluster_type::ClusterType;
use solana_epoch_schedule::EpochSchedule;
use solana_gossip::cluster_info::ClusterInfo;
use solana_gossip::contact_info::{ContactInfo, Protocol};
use solana_keypair::Keypair;
use solana_leader_schedule::{FixedSchedule, LeaderSchedule, SlotLeader};
use solana_ledger::leader_schedule_cache::LeaderScheduleCache;
use solana_ledger::shred::Shred;
use solana_net_utils::SocketAddrSpace;
use solana_pubkey::Pubkey;
use solana_runtime::bank::Bank;
use solana_runtime::genesis_utils::{
    ValidatorVoteKeypairs, create_genesis_config_with_vote_accounts, deactivate_features,
};
use solana_signer::Signer;
use solana_turbine::cluster_nodes::{ClusterNodes, new_cluster_nodes};
use solana_turbine::retransmit_stage::RetransmitStage;

/// The start of the second epoch. A feature acts on shreds only an epoch after genesis turns it
/// on, so earlier slots would get the slower ChaCha20 trees.
pub const FIRST_SLOT: u64 = 256;

pub const SHRED_VERSION: u16 = 1;

const FANOUT: usize = 200;

/// How many of the largest validators, the measured node aside, take turns to lead.
const LEADERS: usize = 16;
const SLOTS_PER_TURN: u64 = 4;

pub struct Cast<'a> {
    work: &'a Work,
    keys: Vec<Arc<Keypair>>,
}

impl<'a> Cast<'a> {
    pub fn new(work: &'a Work) -> Self {
        let key = |rank| {
            let mut seed = [1; 32];
            seed[..8].copy_from_slice(&(rank as u64).to_le_bytes());
            Arc::new(Keypair::new_from_array(seed))
        };
        Self { work, keys: (0..work.stakes.len()).map(key).collect() }
    }

    pub fn leader(&self, slot: u64) -> &Keypair {
        let turn = (slot / SLOTS_PER_TURN) as usize % LEADERS;
        &self.keys[turn + usize::from(turn >= self.work.node)]
    }

    pub fn schedule(&self, bank: &Bank) -> LeaderScheduleCache {
        let leader =
            |slot| SlotLeader { id: self.leader(slot).pubkey(), vote_address: Pubkey::default() };
        let leaders = (FIRST_SLOT..2 * FIRST_SLOT).map(leader).collect();
        let leader_schedule = LeaderSchedule::new_from_schedule(leaders, NonZeroUsize::MIN).into();
        let mut cache = LeaderScheduleCache::new_from_bank(bank);
        cache.set_fixed_leader_schedule(Some(FixedSchedule { leader_schedule }));
        cache
    }

    /// A genesis bank in which every validator has its stake.
    pub fn bank(&self) -> Bank {
        let voter = |key: &Arc<Keypair>| {
            ValidatorVoteKeypairs::new(key.insecure_clone(), Keypair::new(), Keypair::new())
        };
        let voters = Vec::from_iter(self.keys.iter().map(voter));
        let stakes = self.work.stakes.clone();
        let mut genesis =
            create_genesis_config_with_vote_accounts(1, &voters, stakes).genesis_config;
        genesis.epoch_schedule = EpochSchedule::custom(FIRST_SLOT, FIRST_SLOT, false);
        // The generator does not sign a block's last set in each parent's name. Agave does the
        // check all the same; without this feature it only counts the failure.
        let unsigned_hops = vec![agave_feature_set::verify_retransmitter_signature::id()];
        deactivate_features(&mut genesis, &unsigned_hops);
        Bank::new_for_tests(&genesis)
    }

    /// The measured node's gossip table, already full. `addresses` has one for each rank.
    pub fn gossip(&self, addresses: &[SocketAddr]) -> Result<ClusterInfo> {
        let contact = |rank: usize| -> Result<ContactInfo> {
            let now = solana_time_utils::timestamp();
            let mut contact = ContactInfo::new(self.keys[rank].pubkey(), now, SHRED_VERSION);
            contact.set_tvu(Protocol::UDP, addresses[rank])?;
            Ok(contact)
        };
        let node = self.work.node;
        let gossip =
            ClusterInfo::new(contact(node)?, self.keys[node].clone(), SocketAddrSpace::Unspecified);
        for rank in (0..self.keys.len()).filter(|&rank| rank != node) {
            gossip.insert_info(contact(rank)?);
        }
        Ok(gossip)
    }

    /// The table from which the measured node draws its trees.
    pub fn trees(&self, addresses: &[SocketAddr]) -> Result<Trees<'_>> {
        let keys = self.keys.iter().map(|key| key.pubkey());
        let stakes = HashMap::from_iter(keys.zip(self.work.stakes.iter().copied()));
        let (gossip, use_chacha8) = (self.gossip(addresses)?, true);
        let nodes = new_cluster_nodes(&gossip, ClusterType::Development, &stakes, use_chacha8);
        Ok(Trees { cast: self, nodes })
    }
}

pub struct Trees<'a> {
    cast: &'a Cast<'a>,
    nodes: ClusterNodes<RetransmitStage>,
}

impl Trees<'_> {
    /// Those to whom the measured node sends `shred`.
    pub fn children(&self, shred: &Shred) -> Vec<SocketAddr> {
        let (leader, anywhere) = (self.cast.leader(shred.slot()), &SocketAddrSpace::Unspecified);
        let place =
            self.nodes.get_retransmit_addrs(&leader.pubkey(), &shred.id(), FANOUT, anywhere);
        place.expect("the measured node never leads").1
    }
}
