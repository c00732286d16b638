//! Draws scenarios that offer more than the links carry, and judges them.
//!
//! The promises say nothing of those. But what the network carries must not be refused, and what is signed must be on time
//! once the nodes have found their limits.

use kestrel_check::report::{Concern, Delivery, Finding, Report};
use kestrel_scenario::rng;
use kestrel_scenario::scenario::Scenario;

use super::choice::one_of;

/// The share of the signed bytes that must arrive within a second, from 3 s into an overload.
const SIGNED_ON_TIME: f64 = 0.99;
/// So many times the calm's bytes must, or blocks that fitted were refused. The links carry about five times as much.
const LEAST_OF_THE_CALM: f64 = 2.0;

/// A calm of 2 s and an overload of 8 s; `None` for most seeds.
pub fn draw_overloaded(seed: u64) -> Option<Scenario> {
    let rng = &mut rng::stream(seed, "explore overload", 0);
    (rng.u8(..8) == 0).then_some(())?;
    let (count, lanes, slot_ms) =
        (rng.usize(8..=16), one_of(rng, &[1, 4, 8]), one_of(rng, &[100, 200]));
    let (loss, latency_ms) = (one_of(rng, &[0.0, 0.02, 0.15]), one_of(rng, &[2, 15, 30]));
    let limit = one_of(
        rng,
        &[
            "link_mbit = 40, queue_ms = 100",
            "link_mbit = 40, queue_ms = 1000",
            "link_mbit = 40, queue_ms = 20, policed = true",
            "link_mbit = 1000, packets_per_second = 4000",
        ],
    );
    // Such links carry about 1.5 MB/s, and the calm has a fifth of that.
    let (size, times) = (300 * slot_ms / lanes, one_of(rng, &[8, 12, 20]));
    // The blocks of the calm's last 400 ms may still be on their way when the overload begins.
    let [calm, onset, settled, slots] = [1600, 2000, 5000, 10_000].map(|it| it / slot_ms);
    let client = one_of(rng, &["heedless", "heeding"]);
    let text = format!(
        "name = 'explore-{seed}-overload'
        slots = {slots}
        slot_ms = {slot_ms}
        settle_s = 60
        allow = {{ refused = 'all', cut = 'all', slow_to_leave = 'all' }}
        validators = {{ count = {count}, stake = 'equal' }}
        lanes = {{ count = {lanes}, slots_per_leader = {} }}
        blocks = {{ size = {size}, max = '4MB', feed = 'burst', client = '{client}', finalize_after = 20 }}
        network = {{ latency = '{latency_ms}ms', jitter_ms = 2, loss = {loss}, declared_link_mbit = 1000, {limit} }}
        load = [{{ times = {times}, from_slot = {onset} }}]
        window = [{{ name = 'calm', until_slot = {calm} }}, {{ name = 'settled', from_slot = {settled} }}]",
        one_of(rng, &[1, 4])
    );
    Some(Scenario { seed, ..Scenario::parse(&text).expect("the drawn keys are in range") })
}

/// Puts what an overload must keep in place of the timeliness promise, if the `report` is of one.
pub(super) fn judge(report: &mut Report) {
    let [calm, settled] = &report.windows[..] else { return };
    let (calm, settled) = (calm.delivery, settled.delivery);
    let needless = calm.refused_blocks + calm.shortened_blocks;
    let late = |when: &str, delivery: Delivery| {
        let on_time = delivery.signed_within_1s_share.unwrap_or(0.0);
        (on_time < SIGNED_ON_TIME)
            .then(|| format!("of the bytes signed {when}, {:.1}% were on time", 100.0 * on_time))
    };
    let times = settled.on_time_bytes_per_second / calm.offered_bytes_per_second;
    let failures = [
        (needless > 0)
            .then(|| format!("{needless} blocks were refused or cut before the overload")),
        (times < LEAST_OF_THE_CALM).then(|| {
            format!("under overload, only {times:.1} times the calm's bytes came on time")
        }),
        late("before the overload", calm),
        late("under overload", settled),
    ];
    report.findings.retain(|it| it.concern != Concern::Timeliness);
    let finding =
        |why| Finding { concern: Concern::Timeliness, node: None, slot: None, lane: None, why };
    report.findings.extend(failures.into_iter().flatten().map(finding));
}

#[cfg(test)]
mod tests {
    use kestrel_check::check;

    use super::*;

    #[test]
    fn a_needless_refusal_and_a_late_signed_block_are_failures() {
        let scenario = (0..).find_map(draw_overloaded).unwrap().set("settle_s=2").unwrap();
        let report = check(&crate::run(scenario, &Default::default(), |_, _| {}).unwrap().record);
        let late = |window: usize, spoil: fn(&mut Delivery)| {
            let mut report = report.clone();
            spoil(&mut report.windows[window].delivery);
            judge(&mut report);
            report.findings.iter().filter(|it| it.concern == Concern::Timeliness).count()
        };
        assert_eq!(late(0, |_| {}), 0, "{report}");
        assert_eq!(late(0, |it| it.refused_blocks = 1), 1);
        assert_eq!(late(0, |it| it.signed_within_1s_share = Some(0.98)), 1);
        assert_eq!(late(1, |it| it.signed_within_1s_share = Some(0.98)), 1);
        assert_eq!(late(1, |it| it.on_time_bytes_per_second = 400_000.0), 1);
    }
}
