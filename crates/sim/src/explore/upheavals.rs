//! Adds large events to a drawn scenario, which single random faults would seldom produce: changes
//! of the validator set, epochs that come late, clocks that step, many nodes that restart at
//! once, and attacks on the choice of relays or on the next leader.
//!
//! Each kind has a random stream of its own, so a new kind leaves the rest of every scenario as it
//! was.

use kestrel_scenario::rng::{self, Rng};
use kestrel_scenario::scenario::{
    Amount, Disk, EpochChange, Fault, FaultKind, Jam, Pick, Scenario,
};

use super::choice::one_of;

/// Adds each kind of upheaval to some of the scenarios.
pub(super) fn add(scenario: &mut Scenario) {
    let mut sometimes = |name: &str, one_in: u8, add: fn(&mut Rng, &mut Scenario)| {
        let rng = &mut rng::stream(scenario.seed, name, 0);
        if rng.u8(..one_in) == 0 {
            add(rng, scenario);
        }
    };
    sometimes("explore epochs", 3, add_epochs);
    sometimes("explore clock steps", 5, add_clock_step);
    sometimes("explore mass restart", 5, add_mass_restart);
    sometimes("explore liars", 4, add_liars);
    sometimes("explore hoarding", 6, add_hoarding);
    sometimes("explore jamming", 25, add_jamming);
    sometimes("explore misleading members", 4, add_misleading_members);
    sometimes("explore misleading leaders", 4, add_misleading_leaders);
    sometimes("explore long jam", 25, add_long_jam);
    sometimes("explore broken paths", 8, add_broken_paths);
}

fn fault(kind: FaultKind, from_slot: f64, slots: f64, pick: Pick, count: usize) -> Fault {
    let (until_slot, amount) = (Some(from_slot + slots), Some(Amount::Count(count)));
    Fault { kind, from_slot, until_slot, pick, amount, lanes: None, external_margin_ms: None }
}

/// One to three epochs. Half of them reach some nodes late, and former leaders may exploit that.
fn add_epochs(rng: &mut Rng, scenario: &mut Scenario) {
    let nodes = scenario.validators.count;
    let mut first_slots = Vec::from_iter((0..rng.usize(1..=3)).map(|_| rng.u64(1..scenario.slots)));
    first_slots.sort_unstable();
    first_slots.dedup();
    for first_slot in first_slots {
        let [join, leave] = [(); 2].map(|()| one_of(rng, &[0, 1, 1, nodes / 4]));
        // The unused draw keeps each seed's other faults as they are.
        let (shuffle_stakes, _) = (rng.bool(), rng.u8(..3));
        scenario.epochs.push(EpochChange {
            first_slot,
            join,
            leave,
            shuffle_stakes,
            foretold: None,
        });
        // A small cluster may be too small for that much change.
        if scenario.validate().is_err() {
            scenario.epochs.pop();
        } else if rng.bool() {
            add_late_epoch(rng, scenario, first_slot as f64);
        }
    }
}

fn add_late_epoch(rng: &mut Rng, scenario: &mut Scenario, first_slot: f64) {
    let nodes = scenario.validators.count;
    let before_notice = (first_slot - 3100.0 / f64::from(scenario.slot_ms)).max(0.0);
    let slots_late = one_of(rng, &[0.0, 0.5, 2.0, 6.0, 20.0]);
    if rng.bool() {
        let usurp = FaultKind::Usurp { versions: rng.usize(1..=2) };
        scenario.faults.push(fault(usurp, before_notice, 40.0, Pick::TopStake, nodes.div_ceil(10)));
    }
    let count = one_of(rng, &[1, 1, nodes.div_ceil(3), nodes]);
    let slots = first_slot + slots_late - before_notice;
    scenario.faults.push(fault(FaultKind::LateEpoch {}, before_notice, slots, Pick::Random, count));
}

/// Some clocks are wrong for a while, by a second or by years. A node may also boot on such a
/// clock.
fn add_clock_step(rng: &mut Rng, scenario: &mut Scenario) {
    const HOUR_MS: i64 = 3_600_000;
    let nodes = scenario.validators.count;
    let size_ms = one_of(rng, &[1_000, 3_000, 20_000, HOUR_MS, 20_000 * HOUR_MS]);
    let clock = FaultKind::Clock { step_ms: if rng.bool() { size_ms } else { -size_ms } };
    let from_slot = rng.u64(..scenario.slots) as f64 + one_of(rng, &[0.0, 0.5]);
    let slots = one_of(rng, &[0.5, 2.5, 5.0, 20.0]);
    if rng.u8(..3) == 0 {
        let node = Pick::Nodes(vec![rng.usize(..nodes)]);
        let crash = FaultKind::Crash { disk: one_of(rng, &[Disk::Kept, Disk::Empty]) };
        scenario.faults.push(fault(crash, from_slot, slots / 2.0, node.clone(), 1));
        scenario.faults.push(fault(clock, from_slot, slots, node, 1));
    } else {
        let pick = one_of(rng, &[Pick::Random, Pick::TopStake, Pick::Leader]);
        let count = one_of(rng, &[1, 1, nodes.div_ceil(3), nodes]);
        scenario.faults.push(fault(clock, from_slot, slots, pick, count));
    }
}

/// Up to all of the nodes are killed together and come back together, on any mix of disks.
fn add_mass_restart(rng: &mut Rng, scenario: &mut Scenario) {
    let nodes = scenario.validators.count;
    let from_slot = rng.u64(..scenario.slots) as f64 + one_of(rng, &[0.0, 0.5]);
    let slots = one_of(rng, &[0.125, 1.0, 6.0, 20.0]);
    let count = one_of(rng, &[nodes.div_ceil(3), nodes / 2, nodes - 1, nodes]);
    let pick = one_of(rng, &[Pick::Random, Pick::TopStake]);
    let mut disks = [Disk::Kept, Disk::Old, Disk::Empty];
    rng.shuffle(&mut disks);
    let disks = &disks[..one_of(rng, &[1, 1, 2, 3])];
    for (group, &disk) in disks.iter().enumerate() {
        let count = (count + group) / disks.len();
        scenario.faults.push(fault(
            FaultKind::Crash { disk },
            from_slot,
            slots,
            pick.clone(),
            count,
        ));
    }
}

/// Relays that withhold or garble, and lie. Half of the time they are one attacker's many keys.
fn add_liars(rng: &mut Rng, scenario: &mut Scenario) {
    let nodes = scenario.validators.count;
    let count = one_of(rng, &[1, nodes.div_ceil(10), nodes.div_ceil(3)]);
    let mut pick = one_of(rng, &[Pick::Random, Pick::TopStake]);
    if rng.bool() {
        scenario.validators.sybils = count;
        scenario.validators.sybil_stake = one_of(rng, &[0.0, 0.005, 0.05, 0.3]);
        pick = Pick::Sybils;
    }
    let withhold =
        FaultKind::Withhold { every: one_of(rng, &[1, 1, 2, 7]), lie: true, clique: false };
    let kind = one_of(rng, &[withhold, withhold, FaultKind::Garble { lie: true }]);
    let from_slot = rng.u64(..scenario.slots) as f64 + one_of(rng, &[0.0, 0.5]);
    scenario.faults.push(fault(kind, from_slot, one_of(rng, &[2.5, 12.0, 40.0]), pick, count));
}

/// A few members spoil what leaders learn, in up to three ways at once if they are one attacker's keys.
fn add_misleading_members(rng: &mut Rng, scenario: &mut Scenario) {
    let validators = &mut scenario.validators;
    let count = (validators.count / 10).max(1);
    let pick = one_of(rng, &[Pick::Sybils, Pick::Sybils, Pick::Nearest, Pick::Random]);
    if pick == Pick::Sybils && validators.sybils == 0 {
        (validators.sybils, validators.sybil_stake) = (count, one_of(rng, &[0.0, 0.01, 0.1]));
        validators.sybils_follow = validators.sybil_stake == 0.0 && scenario.epochs.is_empty();
    }
    let mut kinds = [
        FaultKind::Mute {},
        FaultKind::Stall { delay_ms: one_of(rng, &[20, 80, 400]), hold: rng.bool() },
        FaultKind::Complain {},
        FaultKind::Withhold { every: 1, lie: false, clique: true },
    ];
    rng.shuffle(&mut kinds);
    let ways = if pick == Pick::Sybils { rng.usize(1..=3) } else { 1 };
    let from_slot = rng.u64(..scenario.slots.div_ceil(2)) as f64;
    let faults =
        kinds[..ways].iter().map(|&kind| fault(kind, from_slot, 40.0, pick.clone(), count));
    scenario.faults.extend(faults);
}

/// Two leaders cheat in the same way, since it may take two slots to convince a node.
fn add_misleading_leaders(rng: &mut Rng, scenario: &mut Scenario) {
    use FaultKind::{BadCode, EmptyTrees, Mislabel, Trickle};
    let kind = one_of(rng, &[EmptyTrees {}, Trickle {}, Mislabel {}, BadCode { one_by_one: true }]);
    (0..2).for_each(|_| add_leader_fault(rng, scenario, kind));
}

fn add_long_jam(rng: &mut Rng, scenario: &mut Scenario) {
    let (frame, for_ms) = (rng.bool(), one_of(rng, &[None, Some(2_000), Some(4_000)]));
    add_leader_fault(rng, scenario, FaultKind::Jam(Jam { frame, sole_relay: true, for_ms }));
}

/// One pair in fifty has no path. With fewer than eight nodes, that rounds to none.
fn add_broken_paths(_: &mut Rng, scenario: &mut Scenario) {
    // With more damage the loss would be beyond the promise, and no block would be judged.
    if scenario.network.corrupt < 0.05 {
        scenario.network.dead_pairs = 0.02;
    }
}

fn add_hoarding(rng: &mut Rng, scenario: &mut Scenario) {
    add_leader_fault(rng, scenario, FaultKind::Hoard {});
}

fn add_jamming(rng: &mut Rng, scenario: &mut Scenario) {
    let jam = FaultKind::Jam(Jam { frame: rng.bool(), ..Jam::default() });
    add_leader_fault(rng, scenario, jam);
}

fn add_leader_fault(rng: &mut Rng, scenario: &mut Scenario, kind: FaultKind) {
    let (from_slot, slots) = (rng.u64(..scenario.slots) as f64, one_of(rng, &[1.0, 1.0, 2.0]));
    scenario.faults.push(Fault { amount: None, ..fault(kind, from_slot, slots, Pick::Random, 0) });
}
