//! Validators that book their slots, at the promised bounds of loss and crashes.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use kestrel_scenario::scenario::Scenario;
use kestrel_sim::Options;

const BASE: &str = "
    slots = 12
    validators = { count = 40, stake = 'equal' }
    blocks = { size = '3kB', feed = 'burst' }
    network = { jitter_ms = 5, loss = 0.15 }
    fault = [{ kind = 'crash', share = 0.1 }]
";

/// The counters of a run in which every promise has held, and as many blocks were signed as without bookings.
fn counters(extra: &str) -> BTreeMap<&'static str, u64> {
    let [with, without] = [true, false].map(|book_slots| {
        let options = Options { threads: NonZeroUsize::new(2), events: None };
        let mut scenario = Scenario::parse(&format!("{BASE}{extra}")).unwrap();
        scenario.validators.book_slots = book_slots;
        let run = kestrel_sim::run(scenario, &options, |_, _| {}).unwrap();
        assert!(kestrel_check::check(&run.record).passed());
        run.counters
    });
    assert_eq!(with["signed_sets"], without["signed_sets"]);
    assert!(with["signed_sets"] > 3);
    with
}

#[test]
fn on_the_clock_every_slot_is_booked_before_it_starts() {
    for extra in ["", "lanes.count = 4"] {
        let counters = counters(extra);
        assert!(counters["slots_booked"] >= counters["signed_sets"]);
        assert_eq!(counters["blocks_delayed_by_booking"], 0);
    }
}

#[test]
fn under_consensus_only_the_blocks_that_were_not_expected_wait() {
    let named = counters("consensus.expect_ahead = 0");
    assert_eq!(named["blocks_delayed_by_booking"], named["signed_sets"]);
    // No earlier opening can announce the first three slots.
    assert!(counters("consensus.expect_ahead = 3")["blocks_delayed_by_booking"] <= 3);
}
