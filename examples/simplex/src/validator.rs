//! One validator's process: a Kestrel node, and a simplex engine that has no other network.
//! It prints a line with the slot and the id of each block that it has finalized.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, Plan, SkipBudget, SkipPolicy};
use commonware_consensus::types::{self, ViewDelta};
use commonware_consensus::{CertifiableAutomaton, Relay, Reporter};
use commonware_cryptography::{Signer, ed25519, sha256::Digest};
use commonware_runtime::buffer::paged::CacheRef;
use commonware_runtime::{Handle, Runner, Supervisor, tokio as runtime};
use commonware_utils::{NZDuration, NZU16, NZUsize};
use kestrel_node::protocol::Transmit;
use kestrel_node::{
    BlockRef, Cluster, ClusterId, Config, Hook, Node, RootedChain, SecretKey, Slot, Start,
    Validator, ValidatorFile, Wire,
};

use crate::Settings;
use crate::bare::BareDigests;
use crate::epoch::{self, Epoch};
use crate::glue::Glue;
use crate::votes::Network;

pub type Scheme = simplex::scheme::ed25519::Scheme;

type Key = ed25519::PublicKey;

pub const NAMESPACE: &[u8] = b"kestrel-simplex-example";

// Anyone can derive these keys, which is fine only for an example.
pub fn voting_key(index: u16) -> ed25519::PrivateKey {
    ed25519::PrivateKey::from_seed(index.into())
}

pub fn kestrel_key(index: u16) -> SecretKey {
    SecretKey::from_seed([index as u8; 32])
}

fn address(settings: &Settings, index: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, settings.port + index).into()
}

pub fn kestrel_validators(settings: &Settings, epoch: u64) -> Vec<Validator> {
    let validator = |n| Validator::new(kestrel_key(n).public(), 1, address(settings, n));
    epoch::members(epoch).map(validator).collect()
}

/// Drops this share of the packets that Kestrel sends.
struct Loss(f64);

impl Hook for Loss {
    fn outgoing(&mut self, wire: &mut Wire, transmit: Transmit) {
        if fastrand::f64() >= self.0 {
            wire.send(transmit);
        }
    }
}

fn start_kestrel(settings: &Settings, index: u16, folder: &Path) -> Result<Node> {
    let mut file =
        ValidatorFile::following_consensus(ClusterId([1; 32]), kestrel_validators(settings, 0));
    file.last_slot = Some(*epoch::slots_of(0).end());
    let mut config = Config::new(Cluster::new(file)?, kestrel_key(index), folder.join("blocks"));
    if settings.briefing.new_disk {
        Node::format(&config)?;
    }
    config.start = settings.briefing.start.map(Start::from);
    // A newcomer has no address in the validator file.
    config.bind = Some(address(settings, index));
    // Each view waits for its block, so here a short delay matters more than few wake-ups.
    config.turn = Duration::from_micros(100);
    if settings.loss > 0.0 {
        config.hook = Some(Box::new(Loss(settings.loss)));
    }
    Ok(Node::start(config)?)
}

pub fn run(settings: &Settings, index: u16, folder: &Path) -> Result<()> {
    let config = runtime::Config::new().with_storage_directory(folder.join("votes"));
    runtime::Runner::new(config).start(async |context| {
        let node = start_kestrel(settings, index, folder)?;
        let voter = Voter { context, index, node: node.clone() };
        let mut epoch = match settings.briefing.handover {
            None => Epoch::first(settings),
            Some(last) => Epoch::second(Digest(last.0)),
        };
        if settings.bare {
            let _engine = voter.start_engine(&epoch, BareDigests).await?;
            return std::future::pending().await;
        }
        // At any later start, the engine reports the latest final block, from its journal or its peers.
        if settings.briefing.new_ledger {
            node.set_last_root(None).await?;
        }
        if let Some(floor) = settings.briefing.floor {
            node.allow_signing_from(Slot(floor)).await?;
        }
        let mut chain = node.rooted_chain(Slot(0));
        loop {
            let glue = Glue::new(node.clone(), epoch.clone(), settings).await?;
            let engine = voter.start_engine(&epoch, glue).await?;
            let last = print_epoch(&mut chain, &epoch).await?;
            engine.inspect(Handle::abort);
            epoch = Epoch::second(Digest(last.id.0));
        }
    })
}

/// Prints each rooted block up to the epoch's last, which it returns.
async fn print_epoch(chain: &mut RootedChain, epoch: &Epoch) -> Result<BlockRef> {
    loop {
        let block = chain.next().await?;
        println!("{} {}", block.slot.0, block.id);
        if epoch.ends_with(block.slot.0) {
            return Ok(block);
        }
    }
}

/// What each epoch's engine is started on.
struct Voter {
    context: runtime::Context,
    index: u16,
    node: Node,
}

impl Voter {
    /// Starts the epoch's engine, if this validator is a member.
    async fn start_engine<A>(&self, epoch: &Epoch, application: A) -> Result<Option<Handle<()>>>
    where
        A: CertifiableAutomaton<Context = Context<Digest, Key>, Digest = Digest>
            + Relay<Digest = Digest, PublicKey = Key, Plan = Plan<Key>>
            + Reporter<Activity = Activity<Scheme, Digest>>,
    {
        let (participants, seconds) = (epoch::participants(epoch.number), Duration::from_secs);
        let Some(scheme) = Scheme::signer(NAMESPACE, participants, voting_key(self.index)) else {
            return Ok(None);
        };
        let me = voting_key(self.index).public_key();
        let network = Network::new(self.node.clone(), me, epoch.number);
        let [votes, certificates, resolver] = network.channels().await?;
        let config = simplex::Config {
            scheme,
            elector: epoch::elector(),
            blocker: network,
            automaton: application.clone(),
            relay: application.clone(),
            reporter: application,
            strategy: commonware_parallel::Sequential,
            partition: format!("simplex-{}", epoch.number),
            mailbox_size: NZUsize!(1024),
            epoch: types::Epoch::new(epoch.number),
            floor: Floor::Genesis(epoch.base),
            leader_timeout: seconds(2),
            certification_timeout: seconds(3),
            timeout_retry: seconds(1),
            skip: SkipPolicy::Enabled { timeout: seconds(4), budget: SkipBudget::Participants },
            fetch_timeout: NZDuration!(seconds(1)),
            fetch_retry_delay: Duration::from_millis(100),
            view_retention: ViewDelta::new(32),
            replay_buffer: NZUsize!(1 << 20),
            write_buffer: NZUsize!(1 << 20),
            page_cache: CacheRef::new(NZU16!(4096), NZUsize!(1024)),
            forward: ForwardPolicy::Disabled,
            track_historical_votes: false,
        };
        let context = self.context.child("engine").with_attribute("epoch", epoch.number);
        Ok(Some(simplex::Engine::new(context, config).start(votes, certificates, resolver)))
    }
}
