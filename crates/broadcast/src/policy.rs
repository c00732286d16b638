//! The constants of the control loop, in one place, with their relations asserted.
//! `docs/control-loop.md` explains the loop, and `journal/control-loop.md` has the evidence.
//!
//! Each constant is marked as a *bound*, which a promise or an attack fixes; as *derived* from others;
//! or as *tuned*, with the scenario that shows what it does.

use std::time::Duration;

pub use kestrel_link::policy::WAVES_END_AFTER;
pub(crate) use kestrel_link::policy::*;
use kestrel_link::rate_limiter::Rate;
use kestrel_link::time::ms;

// Who is believed.

/// Bound: a third of the stake must not be able to demote anyone.
pub(crate) const STAKE_TO_DEMOTE: f64 = 0.4;
/// Bound: a hostile leader can frame relays, so demotion takes away no more of the duty than this.
pub(crate) const MOST_DUTY_DEMOTED: f64 = 0.5;

// Before a slot.

/// Tuned (`promise`): how long before its slot a leader begins to probe everyone closely.
pub const WATCH_BEFORE_SLOT: Duration = ms(1500);
/// Tuned (`whales-down`): a close watch sends about one probe in this time, shared by stake.
pub(crate) const CLOSE_PROBE_SPACING: Duration = Duration::from_micros(200);
/// Tuned (`crash-at-peak`): the longest that a close watch leaves a member alone, in 2,000 members.
pub(crate) const CLOSE_PROBE_GAP: Duration = ms(500);
/// Derived: up to this many members, a leader's panels hold half of them. It can then afford to watch them all closely,
/// and its own queues are a fair sample of theirs.
pub(crate) const FEW_MEMBERS: usize = 64;
/// Tuned (`uneven-machines`): a leader of more members measures one in this time, until it has made its map.
pub(crate) const EARLY_PROBE_SPACING: Duration = ms(2);
/// Tuned (`uneven-machines`): the least time between two of its probes of a member that sends it an echo.
pub(crate) const PANEL_PROBE_GAP: Duration = ms(100);
/// Tuned (`small-ledger`): a node that may lead without notice sends one probe in this time.
pub(crate) const STANDBY_PROBE_SPACING: Duration = ms(20);

// The first wave.

/// Tuned (`promise`): members whose positions are this near share a zone.
pub(crate) const ZONE_RADIUS_MS: u32 = 14;
/// Tuned (`promise`): the margin for a leaf's bad luck, in standard deviations.
pub(crate) const MARGIN: f64 = 3.0;
/// Tuned (`promise`): the same where partners make up for bad luck, which they do within a few hops nearby.
pub(crate) const MARGIN_WITH_PARTNERS: f64 = 0.5;
/// Tuned (`sixteen-lanes`): the same for a short set while members queue. It saves a tenth of the datagrams of small blocks.
pub(crate) const MARGIN_AMID_QUEUES: f64 = 2.0;
/// Tuned (`promise`): partners take about this long to reach a remote member, so later sets get the full margin.
pub(crate) const PARTNERS_TAKE: Duration = ms(150);
/// Tuned (`promise`): the share of the shreds that may go to relays which have just died.
pub(crate) const UNNOTICED_FAILURES: f64 = 0.02;
/// Tuned (`ordinary`): below this loss, second copies cost more than the recovery shreds they save.
pub(crate) const LOSS_WORTH_A_SECOND_COPY: f64 = 0.03;
/// Tuned (`a-third-withholds`): a member is poorly served if it gets less than this share of what the
/// network's loss would allow.
pub(crate) const POOR_SERVICE: f64 = 0.7;

/// Bound: one head that fails, of this many, takes about as many shreds as the margin leaves spare.
pub(crate) const FEWEST_HEADS: usize = 8;
/// Tuned (`small-ledger`, `rough-links`): a layout is charged these delays, times the share of a member's shreds
/// that one head or one relay carries. A head's failure strikes every member.
pub(crate) const COST_OF_A_FAILED_HEAD: Duration = ms(300);
pub(crate) const COST_OF_A_FAILED_RELAY: Duration = ms(100);
pub(crate) const LOSS_THAT_DOUBLES_FAILURES: f64 = 0.025;
/// Tuned (`promise`): the share of a slot for which the largest block may fill a link.
pub(crate) const FULLEST_LINK: f64 = 0.7;
/// Tuned (`five-sites`): of a block that is streamed, about one part in this many is in a link's queue at its end.
pub(crate) const STREAM_QUEUES_ONE_IN: usize = 8;

/// Tuned (`small-blocks`): the margin of a direct set. It is wider than [`MARGIN`], since no rebuilt shreds follow.
pub(crate) const DIRECT_MARGIN: f64 = 4.0;
/// Bound: a direct block takes its leader's link for at most this share of a slot, which leaves room to relay for others.
pub(crate) const DIRECT_SHARE_OF_SLOT: f64 = 0.5;
/// Tuned (`small-blocks`): a head takes about this long to wake, and to send on what it has read.
pub(crate) const TIME_AT_A_HEAD: Duration = ms(1);
/// Tuned (`lan-4` of `peers/end-to-end`): relaying adds this much for each set of a batch. Its shreds travel whole and are
/// checked singly, and none can be rebuilt until nearly all of the batch has come.
pub(crate) const TIME_TO_RELAY_A_SET: Duration = Duration::from_micros(250);
/// Derived: every node has seen a first wave this long after it began.
pub(crate) const SEEN_WITHIN: Duration = ms(UNKNOWN_ROUND_TRIP.as_millis() as u64 / 2);

/// Bound: what a node is taken to read, however fast its link, and the bytes of a block that wait in a socket of 4 MB.
pub(crate) const READING_RATE: Rate = Rate::mbit(2000);
pub(crate) const BYTES_IN_A_SOCKET: usize = 2_000_000;

// Partners, the echo, and laps.

/// Bound: if a fifth of the members withhold, one node in 400,000 has only such partners. With six it is one in 16,000.
pub const PARTNERS: usize = 8;
/// Tuned (`ambush`): the time between two statuses while a block is arriving.
pub const STATUS_PERIOD: Duration = ms(25);
/// Derived: the same at other times, when a status can only show that the node has missed a block altogether.
pub const QUIET_PERIOD: Duration = PULSE;

/// Bound: a block is promised within this time of the end of its first wave.
pub const PROMISED_WITHIN: Duration = ms(1000);
/// Tuned (`promise`): the time that a set takes to pass three nodes, beyond the measured delays.
pub(crate) const HANDLING_TIME: Duration = ms(35);
/// Tuned (`ambush`): how often a leader compares the echo with what it has sent.
pub(crate) const REVIEW_PERIOD: Duration = ms(10);
/// Derived: from this long after a block's last byte, a leader waits for no queue to drain. That leaves
/// the time to send a node a whole block, and for it to cross the world.
pub(crate) const LAST_RESORT_AFTER: Duration = ms(400);

/// Tuned (`overstated-links`): the waves are harmed if the sets that are due lack this share of their shreds. Partners
/// make up for the promised loss before then.
pub(crate) const HARMFUL_SHORTFALL: f64 = 0.02;
/// Tuned (`restart-at-the-limit`): a set is due no sooner than this after its first shred. That covers 80 ms of jitter.
pub(crate) const LEAST_TIME_TO_ARRIVE: Duration = ms(180);
/// Bound: the waves are also harmed if the echo shows a set short for this long after it was due, which no jitter explains.
pub(crate) const HARMFUL_LATENESS: Duration = UNKNOWN_ROUND_TRIP;

// After a slot.

/// Bound: a leader may go on sending its first wave for this long after its slot.
pub const SEND_BY: Duration = ms(2500);
/// Derived: a first wave has crossed the world this long after its slot, so a node judges it then.
pub(crate) const JUDGE_AFTER: Duration = ms(450);
/// Derived: a node reports the second worst delivery of this many slots. One leader then cannot decide it, and the
/// safe gear lasts for the three slots that it takes to find out a relay.
pub(crate) const SLOTS_REPORTED: usize = 4;
/// Bound: the verdict on a slot, and a relay's score, count for this long.
pub(crate) const EVIDENCE_LIFETIME: Duration = ms(6000);
/// Bound: a suspect has no duty by which to clear itself, so suspicion lasts from this long to
/// `SUSPICION_SPREAD` longer.
pub(crate) const SHORTEST_SUSPICION: Duration = ms(30_000);
pub(crate) const SUSPICION_SPREAD: Duration = ms(20_000);
/// Bound: the network is back to normal within this time of a fault's end.
const RECOVERY_TIME: Duration = ms(60_000);

// The order of a slot's timeline.
const _: () = {
    const fn in_ms(time: Duration) -> u128 {
        time.as_millis()
    }
    assert!(MINORITY > 0.1 && STAKE_TO_DEMOTE > 1.0 / 3.0);
    assert!(
        in_ms(CLOSE_PROBE_GAP) + in_ms(UNKNOWN_ROUND_TRIP) + in_ms(UNRESPONSIVE_AFTER)
            < in_ms(WATCH_BEFORE_SLOT)
    );
    assert!(in_ms(UNKNOWN_ROUND_TRIP) + in_ms(HANDLING_TIME) < in_ms(LAST_RESORT_AFTER));
    assert!(in_ms(FASTEST_ANSWER_LIFETIME) <= in_ms(RECOVERY_TIME));
    assert!(in_ms(LAST_RESORT_AFTER) + 400 <= in_ms(WAVES_END_AFTER));
    assert!(in_ms(WAVES_END_AFTER) + in_ms(UNKNOWN_ROUND_TRIP) / 2 <= in_ms(PROMISED_WITHIN));
    assert!(
        in_ms(SHORTEST_SUSPICION) + in_ms(SUSPICION_SPREAD) + in_ms(EVIDENCE_LIFETIME)
            <= in_ms(RECOVERY_TIME)
    );
};
