//! Draws small scenarios that mix every kind of fault.
//!
//! The scenarios leave out only what the promises plainly do not cover, and what the checker cannot
//! see:
//!
//! - The timeliness promise is for random loss of up to 15%. Damaged packets are lost too, so loss
//!   and damage together stay within that, and losses come in runs only beyond it.
//! - Links can carry the blocks, except during a `slow` fault. That always ends, since the checker
//!   has a slow node catch up, and nothing is promised of a link that stays bad.
//! - Clocks are within 100 ms of true time, and no packet takes over 200 ms on a healthy link.
//! - Repair is on, and the code has at least as much parity as data.

use kestrel_scenario::rng::{self, Rng};
use kestrel_scenario::scenario::{
    Allow, Allowance, Amount, Blocks, ConsensusSlots, Disk, Equivocation, EquivocationStyle, Fault,
    FaultKind, Feed, Finalize, LanePlan, Latency, Network, Pick, Region, Scenario, Size, Sizes,
    Stake, Validators,
};
use kestrel_scenario::time::MILLI;
use kestrel_shred::Lanes;

use super::choice::one_of;
use super::upheavals;

/// The most bytes of block that all lanes together have for each millisecond of a slot.
const BYTES_FOR_A_MILLISECOND: u64 = 10_000;

/// Random faults leave the promise's bounds, and keep leaders from signing and sending. A refusal within the bounds
/// still breaks the promise.
const ANY_FAULTS: Allow = Allow {
    refused: Allowance::All,
    cut: Allowance::Blocks(0),
    slow_to_leave: Allowance::All,
    unjudged: Allowance::All,
};

/// The scenario for `seed`. The same seed always gives the same scenario.
pub fn draw(seed: u64) -> Scenario {
    let rng = &mut rng::stream(seed, "explore", 0);
    let slots = one_of(rng, &[4..=12, 8..=24, 8..=24, 20..=50]);
    let slots = rng.u64(slots);
    let count = one_of(rng, &[2..=9, 10..=20, 10..=20, 21..=40]);
    let count = rng.usize(count);
    let mut scenario = Scenario {
        name: format!("explore-{seed}"),
        seed,
        slots,
        slot_ms: one_of(rng, &[400, 400, 400, 200, 1000]),
        settle_s: 60.0,
        consensus: None,
        validators: Validators {
            count,
            stake: one_of(rng, &[Stake::Mainnet, Stake::Equal, Stake::Zipf(1.0), Stake::Zipf(2.0)]),
            ..Validators::default()
        },
        followers: None,
        lanes: LanePlan::default(),
        blocks: blocks(rng),
        network: network(rng),
        allow: ANY_FAULTS,
        protocol: protocol(rng),
        epochs: Vec::new(),
        faults: (0..rng.usize(1..=6)).map(|_| fault(rng, slots, count)).collect(),
        ..Scenario::default()
    };
    upheavals::add(&mut scenario);
    scenario
}

/// One of the scenarios for `seed` again, but with several shards in each node; `None` for most seeds.
pub fn draw_with_shards(seed: u64) -> Option<Scenario> {
    let rng = &mut rng::stream(seed, "explore shards", 0);
    let other = || draw_under_consensus(seed).or_else(|| draw_with_lanes(seed));
    let mut scenario = (rng.u8(..3) == 0).then(|| other().unwrap_or_else(|| draw(seed)))?;
    scenario.name += "-shards";
    scenario.validators.shards = Some(one_of(rng, &[2, 4, 4, 16]));
    scenario.validators.shard_delay_ms = Some(one_of(rng, &[0.0, 0.5, 2.0, 5.0]));
    scenario.validators.shreds_astray = Some(one_of(rng, &[0.0, 0.0, 0.05, 1.0]));
    scenario.validators.shard_swing_ms = one_of(rng, &[None, None, Some(30.0), Some(500.0)]);
    Some(scenario)
}

/// The scenario for `seed` again, but with slots that follow consensus; `None` for most seeds.
pub fn draw_under_consensus(seed: u64) -> Option<Scenario> {
    const LARGEST_FAST_BLOCK: u64 = 140_000;
    let rng = &mut rng::stream(seed, "explore consensus", 0);
    let mut scenario = (rng.u8(..3) == 0).then(|| draw(seed))?;
    let mut consensus = ConsensusSlots {
        expect_ahead: 0,
        slots_per_leader: 1,
        open_spread_ms: one_of(rng, &[0.0, 30.0, 300.0, 1500.0]),
        leaders_known: rng.u8(..3) == 0,
        sparse: false,
        halt_before_slot: rng.u64(2..scenario.slots),
        halt_s: one_of(rng, &[0.0, 0.0, 15.0, 70.0]),
    };
    if scenario.blocks.size.0.iter().all(|size| size.0 <= LARGEST_FAST_BLOCK) {
        scenario.slot_ms = one_of(rng, &[10, 50, scenario.slot_ms]);
    }
    scenario.network.clock_skew_ms = one_of(rng, &[0.0, 600_000.0]);
    consensus.sparse = !consensus.leaders_known && rng.u8(..3) == 0;
    Some(Scenario {
        name: format!("explore-{seed}-consensus"),
        consensus: Some(consensus),
        ..scenario
    })
}

/// One of the scenarios for `seed` again, but with several lanes; `None` for most seeds.
pub fn draw_with_lanes(seed: u64) -> Option<Scenario> {
    let rng = &mut rng::stream(seed, "explore lanes", 0);
    let is_drawn = rng.u8(..3) == 0;
    let mut scenario =
        is_drawn.then(|| draw_under_consensus(seed).unwrap_or_else(|| draw(seed)))?;
    let count = one_of(rng, &[2, 3, 3, 5, 9]).min(scenario.most_lanes()) as u64;
    let has_leavers = scenario.epochs.iter().any(|epoch| epoch.leave > 0);
    scenario.name += "-lanes";
    scenario.lanes = LanePlan {
        count: Lanes::new(count).ok().filter(|lanes| !lanes.is_one())?,
        slots_per_leader: one_of(rng, &[0, 1, 1, 4]).max(has_leavers.into()),
        skew: one_of(rng, &[0.0, 0.0, 1.0]),
    };
    // Together the lanes must stay within what the links carry.
    let most = BYTES_FOR_A_MILLISECOND * u64::from(scenario.slot_ms) / count;
    scenario.blocks.size.0.iter_mut().for_each(|size| size.0 = size.0.min(most));
    for fault in scenario.faults.iter_mut().filter(|fault| fault.kind.acts_on_leaders()) {
        let some = Vec::from_iter(scenario.lanes.count.iter().filter(|_| rng.bool()));
        fault.lanes = Some(some).filter(|lanes| !lanes.is_empty());
    }
    Some(scenario)
}

fn blocks(rng: &mut Rng) -> Blocks {
    // These sizes include the boundaries of a shred and of a set.
    let sizes = [0, 1, 1024, 3_000, 32_768, 50_000, 131_071, 131_072, 140_000, 400_000].map(Size);
    let mut size = Sizes((0..rng.usize(1..=4)).map(|_| one_of(rng, &sizes)).collect());
    size.0.extend((rng.u8(..25) == 0).then_some(Size(4_000_000)));
    Blocks {
        max: None,
        size,
        feed: one_of(rng, &[Feed::Stream, Feed::Burst]),
        finalize_after: one_of(rng, &[0, 1, 4, 4, 8]),
        ..Blocks::default()
    }
}

fn network(rng: &mut Rng) -> Network {
    let (loss, corrupt, loss_burst) = one_of(
        rng,
        &[
            (0.0, 0.0, 1.0),
            (0.02, 0.01, 1.0),
            (0.1, 0.05, 1.0),
            (0.15, 0.0, 1.0),
            (0.16, 0.01, 8.0),
            (0.3, 0.0, 1.0),
        ],
    );
    let fixed = Latency::Fixed(one_of(rng, &[0, 1, 40, 150]) * MILLI);
    Network {
        latency: one_of(rng, &[Latency::World, fixed]),
        jitter_ms: one_of(rng, &[0.0, 5.0, 30.0]),
        loss,
        loss_burst,
        duplicate: one_of(rng, &[0.0, 0.0, 0.02, 0.3]),
        corrupt,
        link_mbit: one_of(rng, &[0, 1000, 1000, 10_000]),
        clock_skew_ms: one_of(rng, &[0.0, 0.0, 20.0, 100.0]),
        ..Network::default()
    }
}

/// Draws the protocol's settings. With short sets even a small block has many sets, and with a
/// small fanout even a small cluster has trees of three layers.
fn protocol(rng: &mut Rng) -> toml::Table {
    toml::Table::from_iter([
        ("fanout".into(), one_of(rng, &[2, 6, 200]).into()),
        ("coding".into(), one_of(rng, &["128:128", "128:128", "32:96"]).into()),
        ("sets_per_tree".into(), one_of(rng, &[1, 1, 1, 4]).into()),
    ])
}

fn fault(rng: &mut Rng, slots: u64, nodes: usize) -> Fault {
    let kind = kind(rng);
    let mut from_slot = rng.u64(..slots) as f64;
    if kind.acts_on_leaders() {
        let longest = if matches!(kind, FaultKind::Fork { .. }) { 12 } else { 3 };
        let until_slot = Some(from_slot + f64::from(rng.u8(1..=longest)));
        let pick = Pick::default();
        return Fault {
            kind,
            from_slot,
            until_slot,
            pick,
            amount: None,
            lanes: None,
            external_margin_ms: None,
        };
    }
    from_slot += one_of(rng, &[0.0, 0.25, 0.5, 0.875]);
    let length = one_of(rng, &[0.125, 0.5, 1.0, 2.5, 6.0, 12.0, 20.0]);
    let region = Pick::Region(one_of(rng, &Region::ALL));
    let (few, many) = (Amount::Count(nodes.div_ceil(20)), Amount::Count(rng.usize(1..=nodes)));
    Fault {
        kind,
        from_slot,
        until_slot: (rng.u8(..8) > 0 || matches!(kind, FaultKind::Slow { .. }))
            .then_some(from_slot + length),
        pick: one_of(rng, &[Pick::Random, Pick::Random, Pick::TopStake, Pick::Leader, region]),
        amount: Some(one_of(rng, &[few, few, Amount::Share(0.1), Amount::Stake(0.3), many])),
        lanes: None,
        external_margin_ms: None,
    }
}

fn kind(rng: &mut Rng) -> FaultKind {
    let hows = [
        EquivocationStyle::Split,
        EquivocationStyle::Tail,
        EquivocationStyle::Interleave,
        EquivocationStyle::Victim,
        EquivocationStyle::Late,
    ];
    match rng.u8(..19) {
        0..4 => FaultKind::Crash {
            disk: one_of(rng, &[Disk::Kept, Disk::Empty, Disk::Old, Disk::Corrupt]),
        },
        4 => FaultKind::Pause {},
        5 => FaultKind::Cut {},
        6 => FaultKind::Partition { one_way: rng.bool() },
        7 => FaultKind::Slow {
            delay_ms: one_of(rng, &[0.0, 100.0, 800.0]),
            loss: one_of(rng, &[0.0, 0.2, 0.5]),
            link_mbit: one_of(rng, &[0, 5, 100]),
            cpu_share: None,
            sync_ms: None,
        },
        8 => FaultKind::DiskFull {},
        9 => FaultKind::Withhold { every: 1, lie: false, clique: false },
        10 => FaultKind::Garble { lie: false },
        11 => FaultKind::Replay { pps: one_of(rng, &[100, 2000]) },
        12 => FaultKind::Flood { pps: one_of(rng, &[100, 2000]), outsider: rng.bool() },
        13..16 => FaultKind::Equivocate(Equivocation {
            versions: one_of(rng, &[2, 2, 3, 8]),
            how: one_of(rng, &hows),
            finalize: one_of(rng, &[Finalize::First, Finalize::Last]),
        }),
        16 => FaultKind::BadCode { one_by_one: false },
        17 => FaultKind::Truncate {},
        _ => FaultKind::Fork { forks: one_of(rng, &[2, 3, 20]) },
    }
}
