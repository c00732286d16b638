//! The planner's predictions, against the real protocol in the simulator.
//!
//! A *cliff* is the value of a parameter at which blocks begin to miss the promise. Each cliff is
//! found by the planner alone. The simulator must then keep the promise just before the cliff, and
//! break it just after.

use std::num::NonZeroUsize;

use kestrel_check::check;
use kestrel_check::report::Report;
use kestrel_protocol::{Cluster, ValidatorFile};
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;
use kestrel_sizing::{Advice, Conditions, MissChance, Withholding, advise, made_up_file};

/// Trees of three layers, and blocks of a full set and a short one.
const SMALL: &str = "
    slots = 13
    settle_s = 0
    validators.count = 60
    blocks.size = '260kB'
    protocol.fanout = 8
    protocol.repair = false
";

const CALM: Conditions =
    Conditions { block_bytes: 260_000, loss: 0.01, down: 0.0, withholding: 0.0, target: 1e-4 };
const PROMISE: Conditions = Conditions { loss: 0.15, down: 0.1, ..CALM };

/// A question for both the planner and the simulator.
struct Case {
    scenario: Scenario,
    conditions: Conditions,
}

impl Case {
    fn new(keys: &str, conditions: Conditions) -> Self {
        let Conditions { loss, down, withholding, .. } = conditions;
        let text = format!(
            "{SMALL}\nnetwork.loss = {loss}\n{keys}\n\
             [[fault]]\nshare = {down}\n[[fault]]\nkind = 'withhold'\nstake = {withholding}"
        );
        Self { scenario: Scenario::parse(&text).unwrap(), conditions }
    }

    fn set(self, assignment: &str) -> Self {
        Self { scenario: self.scenario.set(assignment).unwrap(), ..self }
    }

    fn cluster(&self) -> Cluster {
        let file = ValidatorFile {
            protocol: self.scenario.settings().unwrap(),
            max_block_bytes: self.scenario.max_block_len() as usize,
            ..made_up_file(&self.scenario).unwrap()
        };
        Cluster::new(file).unwrap()
    }

    fn predicted(&self) -> MissChance {
        MissChance::new(&self.cluster(), &self.conditions)
    }

    fn advice(&self) -> Advice {
        advise(&self.cluster(), self.conditions).unwrap()
    }

    fn simulate(&self) -> Report {
        let options = Options { threads: NonZeroUsize::new(1), events: None };
        check(&kestrel_sim::run(self.scenario.clone(), &options, |_, _| {}).unwrap().record)
    }

    /// The share of the simulated blocks that missed the promise. The first three are left out:
    /// their leaders begin to probe before genesis, when nobody is down yet.
    fn missed(&self) -> f64 {
        let mut blocks = self.simulate().per_block;
        blocks.retain(|block| block.slot.0 >= 3);
        blocks.iter().filter(|block| block.on_time < 0.99).count() as f64 / blocks.len() as f64
    }
}

/// Checks both sides of the cliff, which must be at most `width` steps wide.
fn agree_on_the_cliff(steps: impl Iterator<Item = u32>, width: u32, case: impl Fn(u32) -> Case) {
    let chances = Vec::from_iter(steps.map(|step| (step, case(step).predicted().random)));
    let safe = chances.iter().rfind(|(_, chance)| *chance < 1e-4).unwrap().0;
    let doomed = chances.iter().find(|(_, chance)| *chance > 0.999).unwrap().0;
    assert!(safe < doomed && doomed - safe <= width, "from {safe} to {doomed}");
    assert_eq!(case(safe).missed(), 0.0, "at {safe}");
    // Just past a cliff, one run of ten blocks misses anything from half of them to all of them.
    let missed = |seed| case(doomed).set(&format!("seed={seed}")).missed();
    assert!((0..8).map(missed).sum::<f64>() / 8.0 >= 0.7, "at {doomed}");
}

fn percent(step: u32) -> f64 {
    f64::from(step) / 100.0
}

#[test]
fn it_finds_the_loss_at_which_the_cascade_stalls() {
    agree_on_the_cliff(5..50, 8, |step| Case::new("", Conditions { loss: percent(step), ..CALM }));
}

#[test]
fn it_finds_the_loss_that_is_too_much_without_second_copies_or_rebuilt_shreds() {
    for setting in ["protocol.second_copy = false", "protocol.relay_rebuilt = false"] {
        let case = |step| Case::new(setting, Conditions { loss: percent(step), ..CALM });
        agree_on_the_cliff(5..50, 10, case);
    }
}

#[test]
fn it_finds_the_code_rate_that_is_too_lean() {
    agree_on_the_cliff((128..240).step_by(2), 22, |data| {
        Case::new(&format!("protocol.coding = '{data}:{}'", 256 - data), PROMISE)
    });
}

#[test]
fn it_finds_the_code_rate_that_is_too_lean_when_nobody_knows_who_is_down() {
    agree_on_the_cliff((100..240).step_by(2), 36, |data| {
        let keys = "validators.stake = 'equal'\nprotocol.relay_maps = false";
        Case::new(keys, PROMISE).set(&format!("protocol.coding={data}:{}", 256 - data))
    });
}

#[test]
fn it_finds_the_withholding_stake_that_is_too_much() {
    agree_on_the_cliff(5..70, 16, |step| {
        let keys = "validators.stake = 'equal'\nprotocol.far_percent = 0";
        Case::new(keys, Conditions { withholding: percent(step), ..CALM })
    });
}

#[test]
fn small_stakes_do_more_harm_than_their_share_as_it_says() {
    let case = || Case::new("protocol.far_percent = 0", CALM);
    let survived = Withholding::new(&case().cluster(), &CALM);
    let equal = case().set("validators.stake=equal").cluster();
    assert!(survived.adversarial < Withholding::new(&equal, &CALM).adversarial / 3.0);
    let smallest_first = Vec::from_iter((0..60).rev().map(|node| node.to_string())).join(",");
    let missed = |stake: f64| {
        let picked = case().set(&format!("fault.1.pick=nodes:{smallest_first}"));
        picked.set(&format!("fault.1.stake={stake}")).missed()
    };
    assert_eq!(missed(survived.adversarial), 0.0);
    assert!(missed(survived.adversarial + 0.03) >= 0.7, "{survived:?}");
}

#[test]
fn an_adversary_gains_by_never_being_far() {
    let survived = |far| {
        let keys = format!("validators.stake = 'equal'\nprotocol.far_percent = {far}");
        Withholding::new(&Case::new(&keys, CALM).cluster(), &CALM).adversarial
    };
    assert!((0.6..0.8).contains(&(survived(30) / survived(0))));
}

#[test]
fn the_advised_settings_are_cheaper_and_keep_the_promise_however_the_nodes_fail() {
    let advice = Case::new("", PROMISE).advice();
    let (given, advised) = (&advice.given, &advice.advised);
    assert!(advice.feasible && advised.wire_bytes_per_block_byte < given.wire_bytes_per_block_byte);
    for failure in ["fault.0.pick=random", "fault.0.from_slot=4.5", "fault.0.pick=top-stake"] {
        let mut case = Case::new("", PROMISE).set("slots=30").set(failure);
        case.scenario.protocol = toml::Table::try_from(&advised.protocol).unwrap();
        assert_eq!(case.missed(), 0.0, "{failure}");
    }
}

#[test]
fn it_predicts_the_traffic_to_each_node_and_from_the_busiest() {
    let keys =
        "protocol.relay_maps = false\nprotocol.second_copy = false\nvalidators.stake = 'equal'";
    let case = Case::new(keys, CALM);
    let (forecast, costs) = (case.advice().given, case.simulate().costs);
    let near = |measured: Option<f64>, predicted: f64| {
        assert!((0.95..1.15).contains(&(measured.unwrap() / predicted)), "{costs:?}: {predicted}");
    };
    near(costs.wire_bytes_per_block_byte, forecast.wire_bytes_per_block_byte);
    let block_mbit = 260_000.0 * 8.0 / 0.4 / 1e6;
    near(costs.max_egress_per_block_byte, forecast.validators[0].out_mbit / block_mbit);
}

#[test]
fn it_flags_links_that_cannot_carry_the_blocks() {
    let case = |mbit| Case::new(&format!("network.link_mbit = {mbit}"), PROMISE);
    let (starved, ample) = (case(5).advice(), case(100).advice());
    assert!(!starved.feasible && starved.advised.validators.iter().all(|need| need.too_slow));
    assert!(ample.feasible && ample.advised.validators.iter().all(|need| !need.too_slow));
    assert!(case(5).predicted().random > 0.999 && case(5).missed() >= 0.7);
    assert!(case(100).predicted().random < 1e-4 && case(100).missed() == 0.0);
}

#[test]
fn the_smallest_clusters_and_the_harshest_conditions_get_an_answer() {
    for stakes in [&[1][..], &[1, 0], &[1, 1], &[1, 0, 0], &[u64::MAX, 1, 0], &[5, 5, 5]] {
        let mut file = made_up_file(&Scenario::default()).unwrap();
        file.validators.truncate(stakes.len());
        file.validators.iter_mut().zip(stakes).for_each(|(it, &stake)| it.stake = stake);
        let cluster = Cluster::new(file).unwrap();
        for share in [0.0, 0.1, 0.9] {
            let conditions = Conditions { loss: share, down: share, withholding: share, ..CALM };
            let advice = advise(&cluster, conditions).unwrap();
            let MissChance { random, sudden, heaviest } = advice.given.miss_chance;
            assert!(
                [random, sudden, heaviest].iter().all(|it| (0.0..=1.0).contains(it)),
                "{advice}"
            );
            assert!(share > 0.0 || advice.feasible, "{advice}");
        }
    }
}
