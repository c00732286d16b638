//! The planner's predictions, against the real protocol in the simulator.
//!
//! A *cliff* is the value of a parameter at which blocks begin to fail. Each cliff is found by the
//! planner alone. In the simulator, blocks must then succeed just before it, and fail just after it.

use std::num::NonZeroUsize;

use kestrel_check::check;
use kestrel_check::report::{BlockReport, Report};
use kestrel_protocol::ValidatorFile;
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;
use kestrel_sizing::{Conditions, Plan, Risk, made_up_file};

/// Blocks of three full sets and a short one.
const SMALL: &str = "
    slots = 13
    settle_s = 0
    validators.count = 60
    blocks.size = '400kB'
    protocol.repair = false
    # The planner's risks are those of relayed blocks.
    protocol.direct = false
";

/// Heads serve everyone, or there are relays between heads and leaves. Zones are off, because with
/// them the leader chooses the shape.
const TREE_SHAPES: [&str; 2] = [
    "protocol.fanout = 200\nprotocol.zones = false",
    "protocol.fanout = 8\nprotocol.zones = false",
];

/// Leaders before this slot have not measured the network yet.
const FIRST_MEASURED_SLOT: u64 = 5;

const CALM: Conditions =
    Conditions { block_bytes: 400_000, loss: 0.01, down: 0.0, withholding: 0.0, target: 1e-4 };
const PROMISE: Conditions = Conditions { loss: 0.15, down: 0.1, ..CALM };

/// A question for both the planner and the simulator.
#[derive(Clone)]
struct Case {
    scenario: Scenario,
    conditions: Conditions,
}

impl Case {
    fn new(keys: &str, conditions: Conditions) -> Self {
        let Conditions { loss, down, withholding, .. } = conditions;
        let text = format!(
            "{SMALL}\nnetwork.loss = {loss}\n{keys}\n[[fault]]\nshare = {down}\n\
             [[fault]]\nkind = 'withhold'\nfrom_slot = {FIRST_MEASURED_SLOT}\nstake = {withholding}"
        );
        Self { scenario: Scenario::parse(&text).unwrap(), conditions }
    }

    fn set(&self, assignment: &str) -> Self {
        Self { scenario: self.scenario.clone().set(assignment).unwrap(), ..*self }
    }

    fn plan(&self) -> Plan {
        let file = ValidatorFile {
            protocol: self.scenario.settings().unwrap(),
            lanes: self.scenario.lanes.count,
            slot_ms: self.scenario.slot_ms,
            max_block_bytes: self.scenario.max_block_len() as usize,
            ..made_up_file(&self.scenario).unwrap()
        };
        Plan::new(
            file,
            Conditions {
                block_bytes: self.scenario.blocks.size.0[0].0 as usize,
                ..self.conditions
            },
        )
        .unwrap()
    }

    fn simulate(&self) -> Report {
        let options = Options { threads: NonZeroUsize::new(1), events: None };
        check(&kestrel_sim::run(self.scenario.clone(), &options, |_, _| {}).unwrap().record)
    }

    /// The share of eight simulated blocks of honest leaders that `fail`. Each run has at most two blocks
    /// that count, so that withholders are not demoted.
    fn failures(&self, fail: fn(&BlockReport) -> bool) -> f64 {
        self.failures_of(8, fail)
    }

    fn failures_of(&self, count: usize, fail: fn(&BlockReport) -> bool) -> f64 {
        self.failures_in_runs_of(2, count, fail)
    }

    fn failures_in_runs_of(&self, slots: u64, count: usize, fail: fn(&BlockReport) -> bool) -> f64 {
        let short = self.set(&format!("slots={}", FIRST_MEASURED_SLOT + slots));
        let blocks = (0..).flat_map(|seed| short.set(&format!("seed={seed}")).simulate().per_block);
        let blocks = blocks.filter(|block| block.slot.0 >= FIRST_MEASURED_SLOT && block.pairs > 0);
        let failures = Vec::from_iter(blocks.take(count).map(|block| f64::from(fail(&block))));
        failures.iter().sum::<f64>() / failures.len() as f64
    }
}

/// One kind of failure: the chance that the planner gives it, and how it shows in a simulated block.
type Failure = (fn(Risk) -> f64, fn(&BlockReport) -> bool);

fn is_late(block: &BlockReport) -> bool {
    block.on_time < 0.99
}

/// Checks both sides of the cliff, and returns how wide it is. Blocks may begin to fail `slack`
/// later than the planner says, but never sooner.
fn agree_on_the_cliff(
    steps: impl Iterator<Item = u32>,
    slack: u32,
    (chance, fail): Failure,
    case: impl Fn(u32) -> Case,
) -> u32 {
    let chances = Vec::from_iter(steps.map(|step| (step, chance(case(step).plan().steady))));
    let safe = chances.iter().rfind(|(_, chance)| *chance < 1e-4).unwrap().0;
    let doomed = chances.iter().find(|(_, chance)| *chance > 0.999).unwrap().0;
    let failures = [safe, doomed + slack].map(|step| case(step).failures(fail));
    assert!(failures[0] == 0.0 && failures[1] >= 0.7, "{failures:?} at {safe} and {doomed}");
    safe.abs_diff(doomed)
}

const LATE: Failure = (|risk| risk.late_chance, is_late);

fn percent(step: u32) -> f64 {
    f64::from(step) / 100.0
}

#[test]
fn it_finds_the_loss_at_which_blocks_become_late() {
    let case = |step| Case::new(TREE_SHAPES[0], Conditions { loss: percent(step), ..CALM });
    agree_on_the_cliff((30..84).step_by(2), 0, LATE, case);
}

/// The simulated cliff is not steep, so the planner must follow its slope: within twelve points, from a chance that
/// a few dozen blocks just show to one at which most are late.
// Bugs 716 and 2702.
#[test]
fn its_chance_of_a_late_block_follows_the_simulator_down_the_cliff() {
    const BLOCKS: usize = 24;
    let chances = [48, 50, 52, 56, 60].map(|step| {
        let case = Case::new(TREE_SHAPES[0], Conditions { loss: percent(step), ..CALM });
        let (chance, seen) = (case.plan().steady.late_chance, case.failures_of(BLOCKS, is_late));
        let deviation = (chance * (1.0 - chance) / BLOCKS as f64).sqrt();
        // It may err on the safe side by a little more.
        assert!(
            (-4.0..=3.0).contains(&((seen - chance) / deviation)),
            "{seen} for {chance} at {step}"
        );
        chance
    });
    assert!(chances[0] < 0.01 && chances[4] > 0.7, "the cliff is too wide: {chances:?}");
}

/// Withholders may or may not take over a zone, so with zones only the safe figure can be checked.
#[test]
fn with_zones_no_block_is_late_at_the_withholding_that_it_calls_safe() {
    let case = |step| {
        Case::new(
            "validators.stake = 'equal'",
            Conditions { withholding: percent(step), ..PROMISE },
        )
    };
    let safe = case(0).plan().withholding.random_stake_percent.safe as u32;
    assert!(safe >= 20 && case(safe).failures(is_late) == 0.0, "at {safe}%");
}

#[test]
fn it_finds_the_loss_that_is_too_much_for_a_first_wave_alone() {
    for setting in ["protocol.second_copy = false", "protocol.relay_rebuilt = false", ""] {
        let keys = format!("{}\nprotocol.later_waves = false\n{setting}", TREE_SHAPES[1]);
        let case = |step| {
            Case::new(&keys, Conditions { loss: percent(step), ..CALM })
                .set("protocol.shreds_per_set=256")
        };
        let width = agree_on_the_cliff((10..50).step_by(2), 0, LATE, case);
        assert!(width <= 12, "the cliff is {width} wide");
    }
}

/// A chance of one in 10,000 is not none, and no few blocks can show it. So the planner must agree with many blocks, both there
/// and where failures are common enough to be counted.
// Bug 2703.
#[test]
fn it_finds_the_fixed_rate_at_which_later_waves_are_needed() {
    const BLOCKS: usize = 200;
    // Later waves are off, since one may also overtake a first wave that would have been enough.
    let needs_later_wave = |block: &BlockReport| block.on_time < 1.0;
    let case = |shreds: u32| {
        let keys = format!("{}\nprotocol.shreds_per_set = {shreds}", TREE_SHAPES[0]);
        Case::new(&keys, PROMISE).set("protocol.tail_ms=0").set("protocol.later_waves=false")
    };
    let chance = |shreds| (shreds, case(shreds).plan().steady.later_wave_chance);
    let chances = Vec::from_iter((128..=220).step_by(4).map(chance));
    let first_under = |most| *chances.iter().find(|(_, chance)| *chance < most).unwrap();
    let (safe, (steep, chance)) = (first_under(1e-4).0, first_under(0.3));
    let doomed = chances.iter().rfind(|(_, chance)| *chance > 0.999).unwrap().0;
    assert!(safe - doomed <= 32, "the cliff is from {doomed} to {safe}");
    assert!(case(doomed).failures(needs_later_wave) >= 0.7, "at {doomed}");

    let seen = |shreds| case(shreds).failures_in_runs_of(40, BLOCKS, needs_later_wave);
    let (at_safe, at_steep) = (seen(safe), seen(steep));
    assert!(at_safe <= 1.0 / BLOCKS as f64, "{at_safe} at {safe}");
    let deviation = (chance * (1.0 - chance) / BLOCKS as f64).sqrt();
    assert!((at_steep - chance).abs() <= 3.0 * deviation, "{at_steep} for {chance} at {steep}");
}

// Bug 400.
#[test]
#[should_panic(expected = "the cliffs are too wide")]
fn it_finds_the_withholding_stake_that_is_too_much() {
    let widths = TREE_SHAPES.map(|shape| {
        let keys = format!("{shape}\nvalidators.stake = 'equal'");
        let case = |step| Case::new(&keys, Conditions { withholding: percent(step), ..PROMISE });
        // The planner counts the shreds that a member is sure to be sent, and it is often sent more.
        agree_on_the_cliff((20..80).step_by(3), 3, LATE, case)
    });
    assert!(widths.iter().all(|&it| it <= 24), "the cliffs are too wide: {widths:?}");
}

/// Whether the block of slot 6 is late, when an attacker with `keys` keys and a fifth of the stake
/// has withheld and lied since slot 5. Its keys stand in one city with the leader, and everyone
/// else is across an ocean. In a large cluster, four more honest nodes share the attacker's zone.
/// It is `None` if no live, honest node led the slot.
fn is_late_under_attack(case: &Case, keys: usize, seed: u64) -> Option<bool> {
    let count = case.scenario.validators.count;
    let mut case = case.set(&format!("seed={seed}")).set("slots=8");
    (case.scenario.validators.sybils, case.scenario.validators.sybil_stake) = (keys, 0.2);
    case.scenario.faults.iter_mut().for_each(|fault| fault.amount = None);
    let mut case = case.set(&format!("fault.0.pick=nodes:0-{}", count / 10 - 1));
    case = case.set("fault.1.pick=sybils").set("fault.1.lie=true");
    let attacked = |report: Report| report.per_block.into_iter().find(|block| block.slot.0 == 6);

    // Who leads depends only on the seed and the stakes, so a cheap run shows it.
    let leader = attacked(case.set("blocks.size=1kB").simulate())?.leader;
    let neighbours = if case.scenario.settings().unwrap().uses_relays(count) { 4 } else { 0 };
    let is_near = |node| node == leader || node + neighbours + keys >= count;
    let sites = (0..count).map(|node| if is_near(node) { "Secaucus" } else { "Frankfurt" }.into());
    (case.scenario.network.sites, case.scenario.network.hosts) = (sites.collect(), count);
    attacked(case.simulate()).map(|block| is_late(&block))
}

// Bug 400.
#[test]
#[should_panic(expected = "the cliffs are too wide")]
fn it_finds_how_many_keys_an_attacker_needs() {
    let are_narrow = [20, 150].map(|count| {
        let case = Case::new("validators.stake = 'equal'", PROMISE);
        let case = case.set(&format!("validators.count={count}"));
        let attackers = case.plan().withholding.attackers;
        let keys = attackers.iter().find(|attacker| attacker.stake_percent == 20).unwrap().keys;
        let late_blocks = |keys| {
            let outcomes = (0..).filter_map(|seed| is_late_under_attack(&case, keys, seed));
            outcomes.take(4).filter(|&is_late| is_late).count()
        };
        let (safe, fatal) = (keys.safe, keys.fatal.unwrap());
        // The planner draws heads at random, but real trees spread them evenly, which among few
        // nodes is worth about one key. The shreds that a member is sent for others' sake are worth another.
        let late = [safe, fatal + 2].map(late_blocks);
        assert!(
            late[0] == 0 && late[1] >= 3,
            "{late:?} of 4 blocks late, with {keys:?} of {count}"
        );
        fatal - safe <= count / 3
    });
    assert!(are_narrow == [true; 2], "the cliffs are too wide: {are_narrow:?}");
}

#[test]
fn it_predicts_the_first_waves_traffic_to_each_node() {
    let shapes = TREE_SHAPES.into_iter().chain(["protocol.zones = true"]);
    for (shape, conditions) in shapes.flat_map(|it| [(it, CALM), (it, PROMISE)]) {
        let case = Case::new(shape, conditions).set("blocks.size=2MB").set("slots=30");
        let case = case.set("protocol.later_waves=false");
        let predicted = case.plan().traffic.wire_bytes_per_block_byte;
        let measured = case.simulate().costs.wire_bytes_per_block_byte.unwrap();
        assert!((0.95..1.15).contains(&(measured / predicted)), "{shape}: {measured}, {predicted}");
    }
}

#[test]
fn it_predicts_the_traffic_from_the_busiest_node() {
    let case = Case::new(
        "protocol.relay_maps = false\nprotocol.second_copy = false\nprotocol.later_waves = false\nvalidators.stake = 'equal'",
        CALM,
    );
    let block_mbit = 400_000.0 * 8.0 / 0.4 / 1e6;
    let predicted = case.plan().traffic.validators[0].peak_out_mbit / block_mbit;
    let measured = case.simulate().costs.max_egress_per_block_byte.unwrap();
    assert!((0.95..1.15).contains(&(measured / predicted)), "{measured}, {predicted}");
}

// Bug 716.
#[test]
fn it_predicts_the_traffic_of_a_leader_that_sends_in_one_hop() {
    let case = Case::new("validators.stake = 'equal'", CALM).set("validators.count=8");
    let case =
        case.set("protocol.direct=true").set("blocks.size=40kB").set("network.link_mbit=1000");
    let block_mbit = 40_000.0 * 8.0 / 0.4 / 1e6;
    let predicted = case.plan().traffic.validators[0].leading_mbit / block_mbit;
    assert!(predicted >= 7.0, "the planner understates seven copies as {predicted}");
    let relayed = case.set("protocol.direct=false").plan().traffic.validators[0].leading_mbit;
    assert!(predicted < 12.0 && relayed / block_mbit < 3.0, "{predicted}, and {relayed} Mbit/s");
}

#[test]
fn it_flags_links_that_cannot_carry_the_blocks() {
    let case = |mbit| Case::new(&format!("network.link_mbit = {mbit}"), PROMISE);
    let (starved, ample) = (case(5).plan(), case(100).plan());
    assert!(!starved.feasible && starved.traffic.validators.iter().all(|it| it.too_slow));
    assert!(ample.feasible && ample.traffic.validators.iter().all(|it| !it.too_slow));
    assert!(starved.traffic.largest_block_bytes < 400_000 && starved.steady.late_chance > 0.999);
    assert!(case(5).failures(is_late) >= 0.7 && case(100).failures(is_late) == 0.0);
}

// Bug 182.
#[test]
fn it_flags_a_slow_link_that_carries_the_stream_but_no_block_in_time() {
    let keys =
        "slot_ms = 4000\nnetwork.link_mbit = 100\nnetwork.top_link_mbit = 8\nblocks.feed = 'burst'";
    let case = Case::new(keys, Conditions { loss: 0.05, ..CALM }).set("validators.count=10");
    let accepted = [150, 250, 350, 500, 700, 1000].map(|size| {
        let case = case.set("validators.stake='zipf:0.7'").set(&format!("blocks.size={size}kB"));
        let is_accepted = case.plan().feasible;
        assert!(!is_accepted || case.failures(is_late) == 0.0, "{size} kB are accepted, and late");
        is_accepted
    });
    assert!(accepted[1], "{accepted:?}");
}

#[test]
fn with_lanes_it_predicts_the_traffic_to_each_node() {
    for (shape, conditions) in TREE_SHAPES.into_iter().flat_map(|it| [(it, CALM), (it, PROMISE)]) {
        let case = Case::new(shape, conditions).set("lanes.count=4").set("slots=30");
        let case = case.set("protocol.later_waves=false").set("protocol.direct=false");
        let predicted = case.plan().traffic.wire_bytes_per_block_byte;
        let measured = case.simulate().costs.wire_bytes_per_block_byte.unwrap();
        println!("{shape}: {measured}, {predicted}");
        assert!((0.95..1.15).contains(&(measured / predicted)), "{shape}: {measured}, {predicted}");
    }
}

// Bug 2702.
#[test]
fn with_lanes_no_block_is_late_at_the_loss_that_it_calls_safe() {
    for shape in TREE_SHAPES {
        let keys = format!("{shape}\nlanes.count = 4\nvalidators.stake = 'equal'");
        let lossy = (10..70)
            .step_by(4)
            .map(|it| Case::new(&keys, Conditions { loss: percent(it), ..CALM }));
        let lossy = lossy.take_while(|case| case.plan().feasible).last().unwrap();
        let loss = lossy.conditions.loss;
        assert!(loss > 0.2 && lossy.failures(is_late) == 0.0, "{shape}: at a loss of {loss}");
    }
}

#[test]
fn with_lanes_no_block_is_late_at_twice_the_promised_loss_or_the_withholding_that_it_calls_safe() {
    for shape in TREE_SHAPES {
        let keys = format!("{shape}\nlanes.count = 4\nvalidators.stake = 'equal'");
        let lossy = Case::new(&keys, Conditions { loss: 0.3, ..CALM });
        assert!(!lossy.plan().feasible || lossy.failures(is_late) == 0.0, "{shape}");
        let safe = Case::new(&keys, PROMISE).plan().withholding.random_stake_percent.safe as u32;
        let withheld = Case::new(&keys, Conditions { withholding: percent(safe), ..PROMISE });
        println!("{shape}: {safe}");
        assert!(safe >= 10 && withheld.failures(is_late) == 0.0, "{shape}: at {safe}%");
    }
}

#[test]
fn it_flags_links_that_carry_one_lane_and_not_all() {
    for shape in TREE_SHAPES {
        let case = |lanes| {
            Case::new(&format!("{shape}\nnetwork.link_mbit = 100\nlanes.count = {lanes}"), PROMISE)
        };
        assert!(case(2).plan().feasible && case(2).failures(is_late) == 0.0, "{}", case(2).plan());
        assert!(!case(16).plan().feasible && case(16).simulate().within_1s_share < 0.9);
    }
}

#[test]
fn it_says_from_which_size_of_block_keys_count_more_than_stake() {
    let splitting = |bytes: usize| {
        let case = Case::new(
            "network.link_mbit = 1000\nlanes.count = 16\nvalidators.stake = 'equal'",
            CALM,
        );
        case.set("blocks.size=1kB").set(&format!("blocks.max={bytes}B")).plan().splitting.unwrap()
    };
    let (light, heavy) = (splitting(50_000), splitting(2_000_000));
    // The stream takes a third of a link and duty may take 40%, so the other two thirds of the keys carry four fifths.
    assert!((light.stakes[0].split - 0.01).abs() < 0.001, "{light:?}");
    assert!(
        (heavy.stakes[0].split - 0.2).abs() < 0.001 && heavy.stakes[0].in_one_key < 0.011,
        "{heavy:?}"
    );
    let from = light.even_from_block_bytes.unwrap();
    let [below, at] = [from * 9 / 10, from].map(|bytes| splitting(bytes).stakes[0].split);
    assert!(below < 1.0 / 6.0 && at >= 1.0 / 6.0, "{below} and {at}, at {from}");
    assert_eq!(Case::new("", CALM).plan().splitting, None);
}

#[test]
fn the_smallest_clusters_and_the_harshest_conditions_get_an_answer() {
    for stakes in [&[1][..], &[1, 0], &[1, 1], &[1, 0, 0], &[u64::MAX, 1, 0], &[5, 5, 5]] {
        let mut file = made_up_file(&Scenario::default()).unwrap();
        file.validators.truncate(stakes.len());
        file.validators.iter_mut().zip(stakes).for_each(|(it, &stake)| it.stake = stake);
        for (share, lanes) in [0.0, 0.1, 0.9].into_iter().flat_map(|it| [(it, 1), (it, 4)]) {
            file.lanes = lanes.try_into().unwrap();
            let conditions = Conditions { loss: share, down: share, withholding: share, ..CALM };
            let plan = Plan::new(file.clone(), conditions).unwrap();
            let chances = [plan.steady, plan.sudden_outage].map(|risk| risk.late_chance);
            assert!(chances.iter().all(|it| (0.0..=1.0).contains(it)), "{plan}");
            assert!(share > 0.0 || plan.feasible, "{plan}");
        }
    }
}
