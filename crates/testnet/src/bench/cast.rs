//! The validators of the benchmark's cluster: their keys, stakes and places, and how they answer.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::{
    Cluster, Grant, Message, Position, Report, Request, Settings, UNDECLARED_LINK_MBIT, Validator,
    ValidatorFile, ValidatorIndex,
};
use kestrel_scenario::rng;
use kestrel_scenario::scenario::Scenario;
use kestrel_scenario::world::World;
use kestrel_shred::{ClusterId, SecretKey, Slot};

use super::load::Load;

pub(super) const CLUSTER: ClusterId = ClusterId(*b"kestrel bench; for tests only...");

/// The validators of most stake take turns to lead, this many of them or one for each lane.
pub(super) const LEADERS: usize = 16;

/// Above 250 MB/s the validators declare links that carry five times the blocks, or they would hold back what they owe.
/// The node's is five times faster still, since it relays a burst several times over and only its processor is to be measured.
const LINK_MBIT_FOR_A_MB: f64 = 40.0;

/// The validators, with mainnet's distribution of stake and of places. They are in descending order of
/// stake, so a validator's rank is also its index.
pub(super) struct Cast {
    pub keys: Vec<SecretKey>,
    pub validators: Vec<Validator>,
    /// The share of packets that each hop loses.
    pub loss: f64,
    world: World,
}

impl Cast {
    /// Makes one validator for each address.
    pub fn new(addresses: &[SocketAddr], loss: f64) -> io::Result<Self> {
        let mut scenario = Scenario::default();
        scenario.validators.count = addresses.len();
        let world = World::new(&scenario, 1).map_err(io::Error::other)?;
        let mut rng = rng::stream(0, "bench keys", 0);
        let key = |_| SecretKey::from_seed(std::array::from_fn(|_| rng.u8(..)));
        let keys = Vec::from_iter(addresses.iter().map(key));
        let validators = (0..keys.len())
            .map(|i| Validator::new(keys[i].public(), world.nodes[i].stake, addresses[i]));
        Ok(Self { validators: validators.collect(), keys, loss, world })
    }

    /// A tenth of the validators have long been down, though no leader and not `node`.
    pub fn is_up(&self, validator: ValidatorIndex, node: ValidatorIndex) -> bool {
        validator.get() % 10 != 9 || validator.get() <= LEADERS || validator == node
    }

    pub fn one_way(&self, from: ValidatorIndex, to: ValidatorIndex) -> Duration {
        Duration::from_micros(self.world.one_way(from.get(), to.get()) as u64)
    }

    pub fn round_trip(&self, from: ValidatorIndex, to: ValidatorIndex) -> Duration {
        self.one_way(from, to) + self.one_way(to, from)
    }

    /// A validator file for `load`, in which `node` never leads.
    pub fn file(&self, node: ValidatorIndex, settings: &Settings, load: Load) -> ValidatorFile {
        let mut file = ValidatorFile::new(CLUSTER, 0, self.validators.clone());
        let others = self.validators.iter().filter(|v| v.key != self.validators[node.get()].key);
        file.leaders = others.take(LEADERS.max(load.lanes.count())).map(|it| it.key).collect();
        file.protocol = settings.clone();
        let link_mbit = (load.mb_per_second() * LINK_MBIT_FOR_A_MB) as u32;
        if link_mbit > UNDECLARED_LINK_MBIT {
            file.validators.iter_mut().for_each(|it| it.link_mbit = link_mbit);
            file.validators[node.get()].link_mbit *= 5;
        }
        (file.lanes, file.slot_ms, file.max_block_bytes) =
            (load.lanes, load.slot_ms, load.block_bytes);
        file
    }

    /// How `from` answers a message, as a live validator that holds no block which the asker lacks.
    pub fn answer(
        &self,
        cluster: &Cluster,
        node: ValidatorIndex,
        from: ValidatorIndex,
        message: &Message,
    ) -> Option<Message> {
        let report = || self.report(cluster, node, from);
        Some(match message {
            Message::Probe(nonce, probe) => Message::Alive(
                *nonce,
                probe.challenge,
                probe.report_for.map(|_| report()),
                Default::default(),
            ),
            Message::Wish(nonce, wish) => {
                let (challenge, stripes) = (wish.challenge, wish.stripes.clone());
                let hints = Vec::new();
                Message::Grant(
                    *nonce,
                    Grant { challenge, stripes, head_percent: 100, hints, report: report() },
                )
            }
            Message::Request(nonce, Request::Status { .. }) => {
                Message::Tip(*nonce, None, cluster.digests(None))
            }
            Message::Request(nonce, _) => Message::Nothing(*nonce),
            _ => return None,
        })
    }

    /// What an honest validator reports when every relay that has duty is doing it.
    fn report(&self, cluster: &Cluster, node: ValidatorIndex, from: ValidatorIndex) -> Report {
        let landmarks = cluster.epoch(Slot(0)).landmarks().iter();
        let round_trips =
            landmarks.map(|&it| self.is_up(it, node).then(|| self.round_trip(from, it)));
        Report {
            position: Position::new(round_trips),
            delivery_percent: Some((100.0 * (1.0 - self.loss)) as u8),
            ..Report::default()
        }
    }
}
