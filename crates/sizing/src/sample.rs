//! One imagined slot: who leads it, who is down, who withholds, and what the leader then sends.
//!
//! A validator file does not say where validators are or which of them will fail, so the planner
//! averages over several such samples. Their draws are fixed, so one question has one answer.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use kestrel_protocol::forecast::{Forecast, Situation, led_lanes};
use kestrel_protocol::{Cluster, Epoch, Position};
use kestrel_scenario::rng;
use kestrel_scenario::scenario::Scenario;
use kestrel_scenario::world::World;
use kestrel_shred::{Lane, Slot};
use rayon::prelude::*;

use crate::conditions::Conditions;

/// How many slots are sampled for each figure.
const SAMPLES: u64 = 16;

/// Each member is put in the place of one of these nodes, which are spread as mainnet's validators are.
static PLACES: LazyLock<World> = LazyLock::new(|| {
    let mut scenario = Scenario::default();
    scenario.validators.count = 500;
    World::new(&scenario, 1).expect("the default scenario is valid")
});

/// What a member does in a sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Leads,
    Honest,
    /// It is down, and the leader knows that.
    Down,
    /// It relays nothing, and the leader does not know that. It withholds, or has only just crashed.
    Fails,
}

/// Who fails, beyond what the [`Conditions`] say.
#[derive(Clone, Copy)]
pub(crate) enum Trouble<'a> {
    None,
    /// The nodes that are down have all crashed after the leader announced its relay map.
    SuddenOutage,
    /// The members that are flagged here, by rank, withhold. They are nearer to the leader than
    /// anyone else.
    Attack(&'a [bool]),
}

pub(crate) struct Sample {
    /// By rank.
    pub roles: Vec<Role>,
    pub forecast: Forecast,
}

/// The validators that a plan is for: those of the file.
pub(crate) fn epoch(cluster: &Cluster) -> &Epoch {
    cluster.epoch(Slot(0))
}

impl Sample {
    /// Draws all the samples for one figure.
    pub(crate) fn draw_all(
        cluster: &Arc<Cluster>,
        conditions: &Conditions,
        trouble: Trouble,
    ) -> Vec<Self> {
        let draw = |number| Self::draw(cluster, conditions, trouble, number);
        (0..SAMPLES).into_par_iter().map(draw).collect()
    }

    fn draw(
        cluster: &Arc<Cluster>,
        conditions: &Conditions,
        trouble: Trouble,
        number: u64,
    ) -> Self {
        let (epoch, mut rng) = (epoch(cluster), rng::stream(0, "planner", number));
        let members = epoch.members();
        let is_attacker = |rank: usize| matches!(trouble, Trouble::Attack(flags) if flags[rank]);
        let leader = |slot| epoch.rank(cluster.leader(slot)).expect("a leader is a member");
        let lanes = led_lanes(cluster, Slot(0)) as u64;
        let place = |(slot, turn)| cluster.lanes().place(Slot(slot), Lane((turn % lanes) as u8));
        let mut slots = (number << 32..).zip(number..).map(place);
        let slot =
            slots.find(|&slot| !is_attacker(leader(slot))).expect("someone honest has stake");

        let role = |rank| if is_attacker(rank) { Role::Fails } else { Role::Honest };
        let mut roles = Vec::from_iter((0..members.len()).map(role));
        roles[leader(slot)] = Role::Leads;
        let mut honest = Vec::from_iter((0..members.len()).filter(|&it| roles[it] == Role::Honest));
        rng.shuffle(&mut honest);
        let down = ((conditions.down * members.len() as f64).round() as usize).min(honest.len());
        let is_known = (cluster.settings().relay_maps || cluster.uses_stripes())
            && !matches!(trouble, Trouble::SuddenOutage);
        for &rank in &honest[..down] {
            roles[rank] = if is_known { Role::Down } else { Role::Fails };
        }
        let mut stake_left = conditions.withholding * epoch.total_stake() as f64;
        // One member stays honest, since a block can be late only if someone waits for it.
        for &rank in honest.iter().skip(down + 1) {
            let stake = members[rank].stake as f64;
            if 0.0 < stake && stake <= stake_left {
                stake_left -= stake;
                roles[rank] = Role::Fails;
            }
        }

        let mut places = Vec::from_iter(members.iter().map(|_| rng.usize(..PLACES.nodes.len())));
        let home = places[leader(slot)];
        (0..members.len()).filter(|&rank| is_attacker(rank)).for_each(|rank| places[rank] = home);
        let round_trips = Vec::from_iter((0..members.len()).map(|rank| {
            let time =
                if is_attacker(rank) { Duration::ZERO } else { round_trip(home, places[rank]) };
            (roles[rank] != Role::Down).then_some(time)
        }));
        let Conditions { block_bytes, loss, .. } = *conditions;
        let situation = Situation {
            block_bytes,
            loss,
            round_trips: &round_trips,
            positions: &positions(epoch, &places),
        };
        Self { roles, forecast: Forecast::new(cluster, slot, situation) }
    }

    /// How many members the promise is about: those that are up and honest, without the leader.
    pub(crate) fn receivers(&self) -> usize {
        self.roles.iter().filter(|&&role| role == Role::Honest).count()
    }
}

fn round_trip(from: usize, to: usize) -> Duration {
    Duration::from_micros((PLACES.one_way(from, to) + PLACES.one_way(to, from)) as u64)
}

/// By rank: what the members that are in these places measure of the landmarks.
fn positions(epoch: &Epoch, places: &[usize]) -> Vec<Position> {
    let ranks = epoch.landmarks().iter().filter_map(|&landmark| epoch.rank(landmark));
    let landmarks = Vec::from_iter(ranks.map(|rank| places[rank]));
    let position = |&from| Position::new(landmarks.iter().map(|&to| Some(round_trip(from, to))));
    places.iter().map(position).collect()
}

/// The mean of one figure over the samples.
pub(crate) fn mean(samples: &[Sample], figure: impl Fn(&Sample) -> f64 + Sync + Send) -> f64 {
    let figures: Vec<f64> = samples.par_iter().map(figure).collect();
    figures.iter().sum::<f64>() / samples.len() as f64
}
