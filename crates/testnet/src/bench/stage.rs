//! The cluster that the measured node believes it is in. The benchmark plays all its other members.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, UNIX_EPOCH};

use kestrel_protocol::{
    Authenticator, Body, Cluster, Packet, RelayMap, Settings, Time, Validator, ValidatorFile,
    ValidatorIndex,
};
use kestrel_scenario::rng;
use kestrel_scenario::scenario::Scenario;
use kestrel_scenario::world::World;
use kestrel_shred::{ClusterId, SecretKey};
use rayon::prelude::*;

const CLUSTER: ClusterId = ClusterId(*b"kestrel bench; for tests only...");

/// How long the node has to start before the first slot begins.
const LEAD_IN: Duration = Duration::from_millis(1500);

/// Reads the wall clock, which the node and the kernel's packet timestamps also use.
pub(super) fn now() -> Time {
    Time(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The validators, with mainnet's distribution of stake. They are in descending order of stake, so
/// a validator's rank is also its index.
pub(super) struct Cast {
    pub keys: Vec<SecretKey>,
    pub validators: Vec<Validator>,
}

impl Cast {
    /// Makes one validator for each address.
    pub fn new(addresses: &[SocketAddr]) -> io::Result<Self> {
        let mut scenario = Scenario::default();
        scenario.validators.count = addresses.len();
        let world = World::new(&scenario, 1).map_err(io::Error::other)?;
        let mut rng = rng::stream(0, "bench keys", 0);
        let key = |_| SecretKey::from_seed(std::array::from_fn(|_| rng.u8(..)));
        let keys = Vec::from_iter(addresses.iter().map(key));
        let validators = (0..keys.len()).map(|i| Validator {
            key: keys[i].public(),
            stake: world.nodes[i].stake,
            address: addresses[i],
            link_mbit: 0,
        });
        Ok(Self { validators: validators.collect(), keys })
    }

    /// A validator file in which `node` never leads.
    pub fn file(&self, node: ValidatorIndex, settings: &Settings) -> ValidatorFile {
        let mut file = ValidatorFile::new(CLUSTER, 0, self.validators.clone());
        let others = self.validators.iter().filter(|v| v.key != self.validators[node.get()].key);
        file.leaders = others.take(16).map(|validator| validator.key).collect();
        file.protocol = settings.clone();
        file
    }

    /// The relay map of every leader: a tenth of the validators are down, though not `node`.
    pub fn map(&self, node: ValidatorIndex) -> RelayMap {
        RelayMap::new((9..self.keys.len()).step_by(10).filter(|&rank| rank != node.get()), [])
    }
}

/// One played validator's end of its link to the node.
pub(super) struct Link {
    /// A cluster of just the node and this validator, so that only one pair key has to be computed.
    pair: Cluster,
    authenticator: Authenticator,
}

impl Link {
    fn new(cast: &Cast, node: usize, peer: usize) -> Option<Self> {
        let both = vec![cast.validators[node].clone(), cast.validators[peer].clone()];
        let pair = Cluster::new(ValidatorFile::new(CLUSTER, 0, both)).ok()?;
        Some(Self { authenticator: Authenticator::new(&pair, &cast.keys[peer]), pair })
    }

    pub fn seal(&self, body: Body) -> Packet {
        self.authenticator.seal(ValidatorIndex(0), body)
    }

    pub fn is_from_node(&self, packet: &Packet) -> bool {
        self.authenticator.open(&self.pair, Time(0), packet).is_some()
    }
}

/// The cluster and the node of one trial. The first slot starts `LEAD_IN` after this value is made.
pub(super) struct Stage<'a> {
    pub cast: &'a Cast,
    pub node: ValidatorIndex,
    pub address: SocketAddr,
    pub file: ValidatorFile,
    pub cluster: Cluster,
    /// Each validator's link, by validator index. The node's own entry is `None`.
    links: Vec<Option<Link>>,
}

impl<'a> Stage<'a> {
    pub fn new(
        cast: &'a Cast,
        node: ValidatorIndex,
        settings: &Settings,
        slot_ms: u32,
    ) -> io::Result<Self> {
        let peers = (0..cast.keys.len()).into_par_iter();
        let links = peers.map(|peer| Link::new(cast, node.get(), peer)).collect();
        let address = UdpSocket::bind((cast.validators[0].address.ip(), 0))?.local_addr()?;
        let mut file = cast.file(node, settings);
        file.validators[node.get()].address = address;
        (file.genesis_unix_ms, file.slot_ms) = ((now() + LEAD_IN).0 / 1_000_000, slot_ms);
        let cluster = Cluster::new(file.clone()).map_err(io::Error::other)?;
        Ok(Self { cast, node, address, file, cluster, links })
    }

    /// The link of `peer`, who must not be the node.
    pub fn link(&self, peer: ValidatorIndex) -> &Link {
        self.links[peer.get()].as_ref().expect("the node sends nothing to itself")
    }
}
