//! The chance that a block's waves leave nodes with too few shreds to rebuild a set.
//!
//! A shred can be lost in two ways. If it never gets past its head, every node lacks it: that luck
//! is *shared*. If it is lost further down, only one node or a few lack it: that luck is *private*.
//! For each degree of shared luck, the model finds the chance that one node is short of a set, and
//! takes the nodes to be independent of each other.
//!
//! Nodes that do rebuild a set then relay the first wave's shreds that they had missed, which helps
//! others to rebuild it. The model follows that for a few rounds. It takes all the relays to be one
//! layer, whatever their zones.
//!
//! Laps go on while half of the nodes are short, and partners then spread the set from those that have it, one hop in
//! each round. A node none of whose partners pushes is *stranded*: laps may end before it has had enough.

use kestrel_protocol::forecast::{MAPS_PER_LAP, PARTNERS, Wave, lap_for};
use kestrel_protocol::{Cluster, duty::ONE};

use crate::odds::{any_of, either, falls_short, more_than, normal_values};
use crate::sample::{Role, Sample};
use crate::traffic;

/// How many times rebuilt shreds can help others to rebuild, before the second is over.
const REBUILD_ROUNDS: usize = 3;

/// Beyond this loss a partner's first push falls short, so that a round of pushes takes several round trips.
const MOST_LOSS_FOR_ONE_PUSH: f64 = 0.25;

/// From there on the second runs short, and the model counts shreds and not time. Who is how far from whom then differs
/// from block to block as much as if the loss did, with a standard deviation of this share of the excess. It is fitted
/// to the simulator.
const SPREAD_OF_EXCESS_LOSS: f64 = 0.135;
/// The typical block has a little more time than the model gives it, by this many of those deviations.
const TYPICAL_LUCK: f64 = 0.3;

/// A block is late if more than one in this many of the live nodes are late.
const NODES_FOR_ONE_LATE: usize = 100;

/// Which waves deliver anything to the nodes in question.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Waves {
    First,
    All(Rounds),
    LaterOnly(Rounds),
}

/// How many rounds of pushes fit the second. That depends on how far apart partners are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rounds {
    Sure = 1,
    Usual = 2,
    Most = 6,
}

impl Waves {
    /// The waves that every node can rely on. Withholders can claim a place in one zone and become
    /// nearly all of its relays, and then the first wave brings that zone nothing. With stripes they can
    /// be the nearest carriers of some leaves.
    pub(crate) fn reliable(cluster: &Cluster, has_withholders: bool) -> Self {
        match (has_withholders, cluster.settings().uses_zones() || cluster.uses_stripes()) {
            (false, _) => Self::All(Rounds::Usual),
            (true, false) => Self::All(Rounds::Sure),
            (true, true) => Self::LaterOnly(Rounds::Sure),
        }
    }

    /// The same waves, at their luckiest. Only if these fail is a block sure to be late.
    pub(crate) fn at_best(self) -> Self {
        match self {
            Self::First => Self::First,
            Self::All(_) => Self::All(Rounds::Most),
            Self::LaterOnly(_) => Self::LaterOnly(Rounds::Most),
        }
    }
}

/// What becomes of one block.
pub(crate) struct Outcome {
    /// The expected share of the live nodes that are left short of some set.
    pub short_share: f64,
    /// The chance that at least one node is.
    pub any_short: f64,
    /// The chance that more nodes are than the promise allows.
    pub late: f64,
}

/// The way from the leader to a node in one wave.
struct Path {
    /// The share of the head duty that is with members who do it.
    working_heads: f64,
    /// The chance that the leader's packet, or its second copy, reaches the head.
    to_head: f64,
    relays: Option<Relays>,
    last_hop: f64,
}

/// The layer between the heads and the leaves.
#[derive(Clone, Copy)]
struct Relays {
    /// The share of the relay duty that is with members who do it.
    working: f64,
    /// The chance that the head's packet, or its second copy, reaches a relay.
    reached: f64,
    /// The share of the shreds for which a typical relay is itself a relay, and not a leaf.
    own_share: f64,
}

/// Whose chances are meant. Members with much duty get more shreds straight from the heads, and so
/// are the first to rebuild a set.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Receiver {
    Relay,
    Leaf,
}

/// The chances that one sending of a shred gets past its head, and that it then reaches one node.
#[derive(Clone, Copy)]
struct Sending {
    shared: f64,
    private: f64,
}

impl Path {
    fn new(sample: &Sample, wave: &Wave, loss: f64, twice_to_head: bool) -> Self {
        let hop = |is_twice: bool| 1.0 - if is_twice { loss * loss } else { loss };
        let share_of = |wanted: Role, chances: &[u64]| {
            let theirs = chances.iter().zip(&sample.roles).filter(|(_, role)| **role == wanted);
            theirs.map(|(chance, _)| chance).sum::<u64>() as f64
                / chances.iter().sum::<u64>().max(ONE) as f64
        };
        // Only a lap gives duty to members that are known to be down, and it has two heads to choose from.
        let working = |chances: &[u64]| {
            let down = share_of(Role::Down, chances);
            (1.0 - down - share_of(Role::Fails, chances)).max(0.0) * (1.0 + down)
        };
        let has_relays = wave.is_behind_relays.contains(&true);
        let relay_chances = wave.relay_chance.iter().zip(&wave.is_behind_relays);
        let relay_chances =
            Vec::from_iter(relay_chances.map(|(&it, &counts)| it * u64::from(counts)));
        let leader_is_head = wave.head_chance.iter().all(|&chance| chance == 0);
        Self {
            working_heads: working(&wave.head_chance),
            to_head: if leader_is_head { 1.0 } else { hop(twice_to_head) },
            relays: has_relays.then(|| Relays {
                working: working(&relay_chances),
                reached: hop(wave.twice_to_relays),
                own_share: typical_chance(sample, &relay_chances),
            }),
            last_hop: hop(false),
        }
    }

    /// The chances of a shred, when a share `rebuilt` of the heads and relays have rebuilt its set.
    fn sending(&self, to: Receiver, rebuilt: f64) -> Sending {
        let past_head = self.working_heads * either(self.to_head, rebuilt);
        let Some(relays) = self.relays else {
            return Sending { shared: past_head, private: self.last_hop };
        };
        // A relay that has rebuilt the set no longer depends on the head.
        let (shared, from_head) = (either(past_head, rebuilt), past_head * relays.reached);
        let from_relay = either(from_head, rebuilt) * relays.working * self.last_hop;
        let as_relay = if to == Receiver::Relay { relays.own_share } else { 0.0 };
        let arrives = as_relay * from_head + (1.0 - as_relay) * from_relay;
        Sending { shared, private: arrives / shared.max(f64::MIN_POSITIVE) }
    }
}

/// The mean of the honest members' chances, weighted by those chances.
fn typical_chance(sample: &Sample, chances: &[u64]) -> f64 {
    let honest = chances.iter().zip(&sample.roles).filter(|(_, role)| **role == Role::Honest);
    let honest = honest.map(|(&chance, _)| chance as f64 / ONE as f64);
    honest.clone().map(|chance| chance * chance).sum::<f64>() / honest.sum::<f64>().max(1.0)
}

/// The chances that one node lacks an index of a set, and that two given nodes both lack it.
#[derive(Clone, Copy)]
struct Lack {
    one: f64,
    two: f64,
}

impl Lack {
    fn after(self, Sending { shared, private }: Sending) -> Self {
        Self {
            one: self.one * (1.0 - shared * private),
            two: self.two * (1.0 - shared * either(private, private)),
        }
    }
}

/// One set on its way to the nodes.
struct Set<'a> {
    needed: usize,
    first_wave: &'a Path,
    /// The first wave delivers the indices below this.
    first_wave_shreds: usize,
    /// By index: what the laps alone would leave lacking.
    laps: Vec<Lack>,
    rebuild_rounds: usize,
    push_rounds: usize,
    /// The chance that a partner is up and honest, and that a shred from it arrives.
    partner_works: f64,
    hop: f64,
}

impl Set<'_> {
    /// The chance that a node stays short of the set, if the shared luck is this many standard
    /// deviations better than usual.
    fn chance_of_staying_short(&self, luck: f64) -> f64 {
        let mut rebuilt = 0.0;
        for _ in 0..self.rebuild_rounds {
            rebuilt =
                (1.0 - self.chance_of_being_short(Receiver::Relay, luck, rebuilt, 0)).max(rebuilt);
        }
        let short_with =
            |helpers| self.chance_of_being_short(Receiver::Leaf, luck, rebuilt, helpers);
        let mut short = short_with(0);
        if self.push_rounds > 0 && short > 0.0 {
            // Two partners that have the set push it four times over, so further ones add next to nothing.
            let by_helpers = [short, short_with(1), short_with(2)];
            for _ in 0..self.push_rounds {
                let helps = self.partner_works * (1.0 - short);
                let none = (1.0 - helps).powi(PARTNERS as i32);
                let one = PARTNERS as f64 * helps * (1.0 - helps).powi(PARTNERS as i32 - 1);
                let several = more_than(1, PARTNERS, helps);
                short = none * by_helpers[0] + one * by_helpers[1] + several * by_helpers[2];
            }
        }
        short
    }

    /// The same for one round, before which a share `rebuilt` of the relays have rebuilt the set, and
    /// so many `helpers` among the node's partners have pushed it all that they may.
    fn chance_of_being_short(
        &self,
        receiver: Receiver,
        luck: f64,
        rebuilt: f64,
        helpers: i32,
    ) -> f64 {
        let pushes = Sending { shared: 1.0, private: 1.0 - (1.0 - self.hop).powi(helpers) };
        let sending = self.first_wave.sending(receiver, rebuilt);
        let (mut mean, mut shared_variance, mut private_variance) = (0.0, 0.0, 0.0);
        for (index, &lack) in self.laps.iter().enumerate() {
            let Lack { one, two } =
                if index < self.first_wave_shreds { lack.after(sending) } else { lack }
                    .after(pushes);
            mean += 1.0 - one;
            shared_variance += two - one * one;
            private_variance += one - two;
        }
        let mean = mean + luck * shared_variance.max(0.0).sqrt();
        falls_short(self.needed, mean, private_variance)
    }
}

/// The sets of the sample's block, each with the number of sets that are like it.
fn sets<'a>(
    cluster: &Cluster,
    sample: &Sample,
    loss: f64,
    waves: Waves,
    first_wave: &'a Path,
) -> [(Set<'a>, usize); 2] {
    let forecast = &sample.forecast;
    // A leader whose link has no room for second copies makes up for them with more shreds.
    let lacks_room =
        forecast.first_wave.twice_to_head != traffic::sends_twice_to_heads(cluster, forecast);
    let make_up = if lacks_room { 1.0 + loss } else { 1.0 };
    // At best the honest nodes are each other's nearest, and the withholders' own echo draws whole laps.
    let is_at_best = waves == waves.at_best();
    let honest = sample.receivers().saturating_sub(1) as f64 / candidates(sample).max(1) as f64;
    let push_rounds = match waves {
        Waves::All(rounds) | Waves::LaterOnly(rounds) if has_partners(cluster) => rounds as usize,
        _ => 0,
    };
    // Where relays add a hop too, or lanes share what the links have spare, the second then has room
    // for one round fewer of pushing and of rebuilding.
    let is_slow =
        loss > MOST_LOSS_FOR_ONE_PUSH && (first_wave.relays.is_some() || !cluster.lanes().is_one());
    let lost_rounds = usize::from(is_slow && push_rounds > 0 && !is_at_best);
    let push_rounds = push_rounds.min((push_rounds - lost_rounds).max(Rounds::Sure as usize));
    [0, 1].map(|kind| {
        let (shape, planned) = (forecast.sets[kind].shape, forecast.first_wave.shreds[kind]);
        let mut next_index = ((planned as f64 * make_up) as usize).min(shape.total());
        let first_wave_shreds = if matches!(waves, Waves::LaterOnly(_)) { 0 } else { next_index };
        let mut laps = vec![Lack { one: 1.0, two: 1.0 }; shape.total()];
        let mut wanted = 0;
        for (nth, wave) in forecast.laps.iter().enumerate().filter(|_| waves != Waves::First) {
            // A lap is sized by what the echo still lacks, and for the promised loss, so a worse one leaves it short.
            if nth % MAPS_PER_LAP == 0 {
                let (first, later) = laps.split_at(first_wave_shreds);
                let first =
                    first.iter().map(|it| it.after(first_wave.sending(Receiver::Leaf, 0.0)));
                let held: f64 = first.chain(later.iter().copied()).map(|it| 1.0 - it.one).sum();
                let echoed = if cluster.settings().acknowledge && !is_at_best { held } else { 0.0 };
                wanted = lap_for(shape, 1.0 - echoed / shape.data() as f64) / MAPS_PER_LAP;
            }
            let sending =
                Path::new(sample, wave, loss, wave.twice_to_head).sending(Receiver::Leaf, 0.0);
            let shreds = wave.shreds[kind].min(wanted);
            for index in next_index..next_index + shreds {
                let lack = &mut laps[index % shape.total()];
                *lack = lack.after(sending);
            }
            next_index += shreds;
        }
        let rebuild_rounds =
            if cluster.settings().relay_rebuilt { REBUILD_ROUNDS - lost_rounds } else { 0 };
        let set = Set {
            needed: shape.data(),
            first_wave,
            first_wave_shreds,
            laps,
            rebuild_rounds,
            push_rounds,
            partner_works: if is_at_best { 1.0 } else { honest },
            hop: 1.0 - loss,
        };
        (set, forecast.sets[kind].count)
    })
}

fn has_partners(cluster: &Cluster) -> bool {
    cluster.settings().later_waves && cluster.settings().acknowledge
}

/// How many members a node chooses its partners from.
fn candidates(sample: &Sample) -> usize {
    sample.roles.iter().filter(|&&role| role != Role::Down).count() - 1
}

/// The chance that no partner of a node pushes. A leader does not, but it hears each of one or two receivers itself.
fn chance_of_being_stranded(sample: &Sample) -> f64 {
    if sample.receivers() <= 2 {
        return 0.0;
    }
    let all = candidates(sample);
    let idle = all + 1 - sample.receivers();
    (0..PARTNERS.min(all))
        .map(|taken| idle.saturating_sub(taken) as f64 / (all - taken) as f64)
        .product()
}

/// What becomes of the sample's block, if `waves` deliver it over hops that each lose `loss`.
pub(crate) fn outcome(cluster: &Cluster, sample: &Sample, loss: f64, waves: Waves) -> Outcome {
    let spread = SPREAD_OF_EXCESS_LOSS * (loss - MOST_LOSS_FOR_ONE_PUSH);
    if spread <= 0.0 || waves == Waves::First || !has_partners(cluster) {
        return counted_outcome(cluster, sample, loss, waves);
    }
    let values = || normal_values().filter(|(it, _)| it.fract() == 0.0 && it.abs() <= 4.0);
    let total: f64 = values().map(|(_, weight)| weight).sum();
    let mut sums = [0.0; 3];
    for (luck, weight) in values() {
        let it = counted_outcome(
            cluster,
            sample,
            (loss + (luck - TYPICAL_LUCK) * spread).min(0.99),
            waves,
        );
        let chances = [it.short_share, it.any_short, it.late];
        sums.iter_mut().zip(chances).for_each(|(sum, chance)| *sum += weight * chance);
    }
    let [short_share, any_short, late] = sums.map(|sum| sum / total);
    Outcome { short_share, any_short, late }
}

/// The same, if every round of pushes takes its usual time.
fn counted_outcome(cluster: &Cluster, sample: &Sample, loss: f64, waves: Waves) -> Outcome {
    let (forecast, nodes) = (&sample.forecast, sample.receivers());
    if !traffic::fits_common_link(cluster, forecast) {
        return Outcome { short_share: 1.0, any_short: 1.0, late: 1.0 };
    }
    let twice_to_head = traffic::sends_twice_to_heads(cluster, forecast);
    let first_wave = Path::new(sample, &forecast.first_wave, loss, twice_to_head);
    let allowed = nodes / NODES_FOR_ONE_LATE;

    // A block is late if one set leaves too many nodes short, or if several each leave a few.
    let (mut short_share, mut any_short, mut by_one_set, mut stragglers) = (0.0, 0.0, 0.0, 0.0);
    for (set, count) in sets(cluster, sample, loss, waves, &first_wave) {
        let mut of_one_set = [0.0; 4];
        for (luck, weight) in normal_values() {
            let short = set.chance_of_staying_short(luck);
            let too_many = more_than(allowed, nodes, short);
            let chances = [short, any_of(nodes, short), too_many, short * (1.0 - too_many)];
            of_one_set.iter_mut().zip(chances).for_each(|(sum, chance)| *sum += weight * chance);
        }
        let of_block = [&mut short_share, &mut any_short, &mut by_one_set, &mut stragglers];
        for (all, one) in of_block.into_iter().zip(of_one_set) {
            *all = either(*all, any_of(count, one));
        }
    }
    let needs_partners = match waves {
        _ if waves == waves.at_best() => 0.0,
        Waves::All(_) if has_partners(cluster) => {
            outcome(cluster, sample, loss, Waves::First).short_share
        }
        Waves::LaterOnly(_) if has_partners(cluster) => 1.0,
        _ => 0.0,
    };
    let stranded = needs_partners * chance_of_being_stranded(sample);
    (stragglers, any_short) =
        (either(stragglers, stranded), either(any_short, any_of(nodes, stranded)));
    let late = either(by_one_set, more_than(allowed, nodes, stragglers)).min(any_short);
    Outcome { short_share, any_short, late }
}
