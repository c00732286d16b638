//! One validator's process: a Kestrel node, and a simplex engine with its own network for votes.
//! It prints a line with the slot and the id of each block that it has finalized.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use commonware_consensus::simplex::elector::{Config as _, Elector, RoundRobin, RoundRobinElector};
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, Plan, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, Round, ViewDelta};
use commonware_consensus::{CertifiableAutomaton, Relay, Reporter};
use commonware_cryptography::{ChaCha20Poly1305, Sha256, Signer, ed25519, sha256::Digest};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Address, AddressableManager};
use commonware_runtime::buffer::paged::CacheRef;
use commonware_runtime::{Quota, Runner, Supervisor, tokio as runtime};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::{Map, Set};
use commonware_utils::{NZDuration, NZU16, NZU32, NZUsize};
use kestrel_node::protocol::Transmit;
use kestrel_node::{
    Cluster, ClusterId, Config, Error, Event, Hook, Node, PublicKey, ScheduleKind, SecretKey, Slot,
    Validator, ValidatorFile, Wire,
};

use crate::bare::BareDigests;
use crate::glue::Glue;
use crate::{Settings, VALIDATORS};

pub type Scheme = simplex::scheme::ed25519::Scheme;

const NAMESPACE: &[u8] = b"kestrel-simplex-example";

// Anyone can derive these keys, which is fine only for an example.
fn voting_key(index: u16) -> ed25519::PrivateKey {
    ed25519::PrivateKey::from_seed(index.into())
}

fn kestrel_key(index: u16) -> SecretKey {
    SecretKey::from_seed([index as u8; 32])
}

/// Votes go over TCP and shreds over UDP, so both can have the same port.
fn address(settings: &Settings, index: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, settings.port + index).into()
}

fn participants() -> Set<ed25519::PublicKey> {
    Set::from_iter_dedup((0..VALIDATORS).map(|index| voting_key(index).public_key()))
}

/// The engine's order of leaders. Kestrel learns each leader only when the slot is opened.
fn elector() -> RoundRobin<Sha256> {
    RoundRobin::shuffled(NAMESPACE)
}

/// Says which Kestrel key leads each of the engine's rounds.
#[derive(Clone)]
pub struct Leaders {
    elector: RoundRobinElector<Scheme>,
    /// In the order of the engine's participants.
    keys: Arc<[PublicKey]>,
}

impl Leaders {
    fn new() -> Self {
        let pair = |index| (voting_key(index).public_key(), kestrel_key(index).public());
        let keys = BTreeMap::from_iter((0..VALIDATORS).map(pair)).into_values().collect();
        Self { elector: elector().build(&participants()), keys }
    }

    pub fn of(&self, round: Round) -> PublicKey {
        self.keys[usize::from(self.elector.elect(round, ()))]
    }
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
    let validators = (0..VALIDATORS).map(|index| Validator {
        key: kestrel_key(index).public(),
        stake: 1,
        address: address(settings, index),
        link_mbit: 0,
    });
    let mut file = ValidatorFile::new(ClusterId([1; 32]), 0, validators.collect());
    file.schedule = ScheduleKind::Consensus;
    let mut config = Config::new(Cluster::new(file)?, kestrel_key(index), folder.join("blocks"));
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
        if settings.bare {
            start_simplex(context, settings, index, BareDigests);
            return std::future::pending().await;
        }
        let node = start_kestrel(settings, index, folder)?;
        // Only the launcher knows that this key has never signed. After a restart the node has the
        // floor and its own record on disk, and if those were lost, 0 would be a lie.
        if settings.never_signed {
            node.allow_signing_from(Slot(0)).await?;
        }
        let (leaders, block_bytes) = (Leaders::new(), settings.block_bytes);
        start_simplex(context, settings, index, Glue { node: node.clone(), leaders, block_bytes });
        print_rooted_chain(&node).await
    })
}

/// Prints the whole rooted chain, and then each block that joins it. A block may be printed twice.
async fn print_rooted_chain(node: &Node) -> Result<()> {
    let mut last_root = Slot(0);
    let mut events = node.subscribe(Some(last_root)).await?;
    loop {
        match events.next().await.map(|timed| timed.event) {
            Ok(Event::Rooted(block)) => {
                println!("{} {}", block.slot.0, block.id);
                last_root = block.slot;
            }
            Ok(_) => {}
            Err(Error::Lagged) => events = node.subscribe(Some(last_root)).await?,
            Err(error) => return Err(error.into()),
        }
    }
}

fn start_simplex<A>(context: runtime::Context, settings: &Settings, index: u16, application: A)
where
    A: CertifiableAutomaton<Context = Context<Digest, ed25519::PublicKey>, Digest = Digest>
        + Relay<Digest = Digest, PublicKey = ed25519::PublicKey, Plan = Plan<ed25519::PublicKey>>
        + Reporter<Activity = Activity<Scheme, Digest>>,
{
    let seconds = Duration::from_secs;
    let handshake = Sake {
        signer: voting_key(index),
        synchrony_bound: seconds(5),
        max_handshake_age: seconds(10),
        version: sake::Version::V1,
    };
    let handshake = Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1);
    let (listen, peers) = (address(settings, index), NZUsize!(VALIDATORS.into()));
    let config =
        lookup::Config::local(handshake, NAMESPACE, listen, peers, 1 << 20, NZUsize!(1024));
    let (mut network, mut oracle) = lookup::Network::new(context.child("network"), config);
    let peer = |index| (voting_key(index).public_key(), Address::from(address(settings, index)));
    oracle.track(0, Map::from_iter_dedup((0..VALIDATORS).map(peer)));
    let [votes, certificates, resolver] =
        [0, 1, 2].map(|channel| network.register(channel, Quota::per_second(NZU32!(10_000))));
    network.start();

    let config = simplex::Config {
        scheme: Scheme::signer(NAMESPACE, participants(), voting_key(index)).expect("it is listed"),
        elector: elector(),
        blocker: oracle,
        automaton: application.clone(),
        relay: application.clone(),
        reporter: application,
        strategy: commonware_parallel::Sequential,
        partition: "simplex".into(),
        mailbox_size: NZUsize!(1024),
        epoch: Epoch::zero(),
        floor: Floor::Genesis(Digest([0; 32])),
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
    simplex::Engine::new(context.child("engine"), config).start(votes, certificates, resolver);
}
