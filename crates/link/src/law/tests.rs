//! The law alone, fed by a model of eight senders and one link.

use super::*;

const SENDERS: u32 = 8;
const BYTES: f64 = 1000.0;

/// What the senders offer, and what lies between them and the node.
#[derive(Clone, Copy)]
struct World {
    offered_mbit: f64,
    link_mbit: f64,
    /// The seconds that the link can queue. A policer has none.
    buffer: f64,
    route: f64,
    loss: f64,
    /// The loss that the node's probes show, if it sends any.
    probed: Option<f64>,
    /// So many senders skip three numbers of four, and claim an ever longer delay.
    liars: u32,
    /// So many of them instead claim a million datagrams in each period, with no loss or delay.
    hiders: u32,
    /// The seconds that the node's clock gains in a second.
    slew: f64,
    are_sets_short: bool,
    /// Whether the node sends all this, and the others tell it in receipts what has come.
    is_outward: bool,
    /// Whether the senders keep to the grant.
    is_heeded: bool,
    /// Whether only the liars are heard.
    are_others_silent: bool,
}

const CALM: World = World {
    offered_mbit: 40.0,
    link_mbit: 100.0,
    buffer: 1.0,
    route: 0.03,
    loss: 0.0,
    probed: None,
    liars: 0,
    hiders: 0,
    slew: 0.0,
    are_sets_short: false,
    is_outward: false,
    is_heeded: true,
    are_others_silent: false,
};

#[derive(Default)]
struct Rig {
    law: Law,
    now: Time,
    queue: f64,
    /// The seconds that the node's clock has gained.
    gained: f64,
    /// What the node has numbered for each of the others.
    numbered: f64,
    /// How many times the voice of another sender a liar has, beyond that.
    liars_voice: f64,
    are_hiders_unstaked: bool,
    sums: [(f64, f64); SENDERS as usize],
}

impl Rig {
    fn warmed() -> Self {
        let mut rig = Self::default();
        rig.run(CALM, 20);
        rig
    }

    /// Runs for so many periods. Returns each period's grant in Mbit/s.
    fn run(&mut self, world: World, periods: usize) -> Vec<Option<f64>> {
        (0..periods).map(|_| self.period(world)).collect()
    }

    /// Handles nothing for so many periods. The buffer then holds what it can of that time, and the rest is lost.
    fn stall(&mut self, world: World, periods: u32) {
        let seconds = (PERIOD * periods).as_secs_f64();
        let waiting = self.queue + seconds * world.offered_mbit / world.link_mbit;
        (self.now, self.queue) = (self.now + PERIOD * periods, waiting.min(world.buffer));
        let lost = (waiting - self.queue) * world.link_mbit * 1e6 / 8.0 / BYTES;
        self.sums.iter_mut().for_each(|it| it.0 += lost / f64::from(SENDERS));
    }

    fn period(&mut self, world: World) -> Option<f64> {
        let (seconds, mbit) = (PERIOD.as_secs_f64(), |it: Rate| it.0 as f64 / 1e6);
        let offered = self
            .law
            .grant()
            .filter(|_| world.is_heeded)
            .map_or(f64::MAX, mbit)
            .min(world.offered_mbit);
        let queue = (self.queue + seconds * (offered / world.link_mbit - 1.0)).max(0.0);
        let dropped = (queue - world.buffer).max(0.0) / seconds * world.link_mbit;
        let growth = queue.min(world.buffer) - self.queue;
        (self.now, self.queue) = (self.now + PERIOD, self.queue + growth);
        let passed = offered - dropped - growth / seconds * world.link_mbit;
        let datagrams = |mbit: f64| mbit * 1e6 / 8.0 * seconds / BYTES / f64::from(SENDERS);
        let handled = datagrams(passed) * (1.0 - world.loss);
        let bytes = |datagrams: f64| (datagrams * BYTES) as u64 * u64::from(SENDERS);
        match world.is_outward {
            true => self.law.traffic.sent += bytes(datagrams(offered)),
            false => self.law.traffic.received += bytes(handled),
        }
        self.gained += seconds * world.slew;
        self.numbered += datagrams(offered);
        for (peer, sums) in (0..).zip(&mut self.sums) {
            let is_liar = peer < world.liars;
            if world.are_others_silent && !is_liar {
                continue;
            }
            sums.0 += datagrams(passed + dropped) * if is_liar { 4.0 } else { 1.0 };
            sums.1 += handled;
            let lie = if is_liar { (self.now - Time(0)).as_secs_f64() / 2.0 } else { 0.0 };
            let mut delay = world.route + self.queue + lie;
            if peer < world.hiders {
                (*sums, delay) = ((sums.1 + 1e6, sums.1 + 1e6), 0.0);
            }
            let micros = |seconds: f64| (seconds * 1e6) as i32 as u32;
            let (delay_in, delay_out) = if world.is_outward { (0.0, delay) } else { (delay, 0.0) };
            // The clocks differ by just under what their wrapping hides.
            let ahead = self.gained - 0.05;
            let (lag_in, lag_out) = (micros(delay_in + ahead), micros(delay_out - ahead));
            // The other way has only messages, which show that the paths lose nothing.
            let messages = (self.now - Time(0)).as_millis() as u32;
            let (stream, messages) =
                ([sums.0, sums.1, self.numbered].map(|it| it as u32), [messages; 3]);
            let ([sent, handled, _], out) =
                if world.is_outward { (messages, stream) } else { (stream, messages) };
            let peer = ValidatorIndex(peer);
            let sample = Sample {
                sent,
                handled,
                known: handled,
                lag: lag_in,
                lag_back: None,
                echoed: None,
                process: 0,
            };
            self.law.inward.note(self.now, peer, sample);
            let time = Head::time_of(self.now).wrapping_sub(lag_in);
            let (echo, [numbers, handled, own_numbers]) = (time.wrapping_sub(lag_out), out);
            let grant = if is_liar { 1 } else { Receipt::UNLIMITED };
            let receipt = Receipt { echo, held: 0, numbers, handled, grant, cause: None };
            self.law.note_receipt(self.now, peer, (&receipt, time), (own_numbers, 0));
        }
        let given = Circumstances {
            are_sets_short: world.are_sets_short || dropped > 0.2 * offered,
            is_all_wanted: offered < world.offered_mbit,
            median: None,
            of_leaders: None,
            probes_loss: world.probed,
            slot_len: PERIOD,
            declared: Rate::mbit(1000),
        };
        self.law.end_period(self.now, &given, |peer| {
            if peer.0 < world.hiders && self.are_hiders_unstaked {
                return 0.0;
            }
            (1.0 + if peer.0 < world.liars { self.liars_voice } else { 0.0 }) / f64::from(SENDERS)
        });
        self.law.grant().map(mbit)
    }
}

fn never_grants(world: World) -> bool {
    Rig::warmed().run(world, 50).iter().all(Option::is_none)
}

#[test]
fn a_longer_route_is_no_limit_even_with_the_promised_loss_and_short_sets() {
    assert!(never_grants(World { route: 0.18, ..CALM }));
    assert!(never_grants(World { route: 0.18, loss: 0.15, are_sets_short: true, ..CALM }));
}

#[test]
fn heavy_loss_is_no_limit_while_the_sets_arrive() {
    assert!(never_grants(World { loss: 0.4, ..CALM }));
}

#[test]
fn three_senders_of_eight_cannot_make_a_node_full_and_five_can() {
    for is_outward in [false, true] {
        assert!(never_grants(World { liars: 3, are_sets_short: true, is_outward, ..CALM }));
        assert!(!never_grants(World { liars: 5, are_sets_short: true, is_outward, ..CALM }));
    }
}

// Bug 2705.
#[test]
fn liars_cannot_make_a_node_full_by_being_the_only_ones_to_answer() {
    let world = World { is_outward: true, ..CALM };
    let mut rig = Rig { law: Law::new(Time(0)), ..Rig::default() };
    rig.run(world, 20);
    let world = World { liars: 2, are_others_silent: true, are_sets_short: true, ..world };
    assert!(rig.run(world, 50).iter().all(Option::is_none));
}

// Bug 2704.
#[test]
fn behind_a_policer_a_loss_that_the_probes_do_not_show_stops_the_growth() {
    let world = World { offered_mbit: 300.0, buffer: 0.0, probed: Some(0.0), ..CALM };
    let grants = Rig::default().run(world, 50);
    assert!(grants[10..].iter().all(|it| it.is_some_and(|it| it < 110.0)), "{grants:?}");
}

// Bug 819.
#[test]
fn a_new_process_takes_no_limit_from_liars_that_have_most_of_the_voice_or_all_the_grants() {
    let mut rig = Rig { liars_voice: 10.0, ..Rig::default() };
    let world = World { liars: 3, are_sets_short: true, is_outward: true, ..CALM };
    assert!(rig.run(world, 50).iter().all(Option::is_none));
}

// Bug 583.
#[test]
fn a_stall_is_no_limit_and_lowers_none() {
    for periods in [2, 5, 9, 100] {
        let mut rig = Rig::warmed();
        rig.stall(CALM, periods);
        assert!(rig.run(CALM, 30).iter().all(Option::is_none), "after {periods}");
        assert!(!rig.law.is_overloaded(rig.now));

        let world = World { offered_mbit: 300.0, ..CALM };
        rig.run(world, 60);
        rig.stall(World { offered_mbit: 90.0, ..CALM }, periods);
        let grants = rig.run(world, 30);
        assert!(grants.iter().all(|&it| it > Some(45.0)), "{grants:?} after {periods}");
    }
}

// Bugs 430 and 652.
#[test]
fn a_node_that_never_catches_up_grants_what_it_reads_and_says_why() {
    for (backlog, part) in [(ms(0), Bottleneck::Link), (ms(900), Bottleneck::Processor)] {
        let (mut rig, world) = (Rig::warmed(), World { link_mbit: 4.0, is_heeded: false, ..CALM });
        rig.law.note_backlog(backlog);
        rig.run(world, 10);
        assert!(!rig.law.is_overloaded(rig.now), "leaders have not had the time to follow");
        let grant = rig.run(world, 30)[29];
        assert!(grant.is_some_and(|it| (2.0..5.0).contains(&it)), "{grant:?}");
        assert!(rig.law.is_overloaded(rig.now));
        assert_eq!(rig.law.bottleneck(rig.now), Some(part));
        rig.run(World { is_heeded: false, ..CALM }, 30);
        assert_eq!((rig.law.is_overloaded(rig.now), rig.law.bottleneck(rig.now)), (false, None));
    }
}

#[test]
fn what_was_lost_in_an_outage_is_no_limit() {
    for silence in [0, 4000] {
        let mut rig = Rig::warmed();
        rig.now = rig.now + ms(silence);
        rig.sums.iter_mut().for_each(|it| it.0 += 2500.0);
        assert!(rig.run(World { are_sets_short: true, ..CALM }, 20).iter().all(Option::is_none));
    }
}

#[test]
fn an_overload_is_cut_to_the_link_whether_that_queues_or_drops_and_either_way() {
    let ways = [0.0, 0.1, 1.0].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for (buffer, is_outward) in ways {
        let (mut rig, calm) = (Rig::default(), World { buffer, is_outward, ..CALM });
        let world = World { offered_mbit: 300.0, ..calm };
        rig.run(calm, 20);
        assert!(rig.run(world, 10)[9].is_some(), "no grant within a second, with {buffer}");
        rig.run(world, 30);
        let grants = Vec::from_iter(rig.run(world, 200).into_iter().map(Option::unwrap));
        let mean = grants.iter().sum::<f64>() / grants.len() as f64;
        assert!((85.0..110.0).contains(&mean), "{mean} with {buffer}, outward: {is_outward}");
        assert!(grants.iter().all(|it| (55.0..135.0).contains(it)), "{grants:?} with {buffer}");
    }
}

#[test]
fn a_grant_stays_in_place_for_the_next_overload_and_is_gone_after_twenty_seconds() {
    let mut rig = Rig::warmed();
    rig.run(World { offered_mbit: 300.0, ..CALM }, 60);
    let grants = rig.run(CALM, 210);
    assert!(grants[..150].iter().all(|it| it.is_some_and(|it| it < 130.0)), "{grants:?}");
    assert_eq!(grants[209], None);
}

#[test]
fn a_grant_triples_within_four_seconds_once_the_link_has_mended() {
    let (mut rig, world) = (Rig::warmed(), World { offered_mbit: 300.0, ..CALM });
    rig.run(world, 60);
    let grants = rig.run(World { link_mbit: 1000.0, ..world }, 40);
    assert!(grants[39].is_none_or(|it| it >= 300.0), "{grants:?}");
}

#[test]
fn cuts_that_do_not_relieve_the_loss_are_taken_back() {
    let world = World { offered_mbit: 90.0, loss: 0.5, are_sets_short: true, ..CALM };
    let grants = Rig::warmed().run(world, 60);
    assert!(grants[10].is_some() && grants[30..].iter().all(Option::is_none), "{grants:?}");
}

// Bug 2900. Late waves and their repair keep the offer over the link for seconds, whatever is granted.
#[test]
fn a_link_that_shrinks_behind_a_short_queue_is_not_taken_for_a_lossy_path() {
    let wide =
        World { offered_mbit: 160.0, link_mbit: 1000.0, buffer: 0.0, is_heeded: false, ..CALM };
    let mut rig = Rig::default();
    rig.run(wide, 100);
    let grants = rig.run(World { offered_mbit: 65.0, link_mbit: 40.0, ..wide }, 100);
    assert!(grants[30..].iter().all(|it| it.is_some_and(|it| it < 55.0)), "{grants:?}");
}

// Bugs 652 and 2701.
#[test]
fn a_node_that_reads_less_than_the_floor_of_a_grant_grants_what_it_reads() {
    for buffer in [8.0, 1.0] {
        let (mut rig, world) =
            (Rig::warmed(), World { link_mbit: 4.0, buffer, is_heeded: false, ..CALM });
        let grant = rig.run(world, 40)[39];
        assert!(grant.is_some_and(|it| (2.0..5.0).contains(&it)), "{grant:?} with {buffer}");
        assert!(rig.law.is_overloaded(rig.now));
    }
}

// Bug 2702.
#[test]
fn what_an_idle_node_loses_too_is_no_limit_but_a_policer_behind_it_is() {
    let idle = World { offered_mbit: 2.0, loss: 0.45, buffer: 0.0, ..CALM };
    let busy = World { offered_mbit: 90.0, are_sets_short: true, ..idle };
    let mut rig = Rig::default();
    rig.run(idle, 10);
    assert!(rig.run(busy, 50).iter().all(Option::is_none));
    let grants = rig.run(World { offered_mbit: 300.0, ..busy }, 100);
    assert!(grants[30..].iter().all(|it| it.is_some_and(|it| it < 150.0)), "{grants:?}");
}

#[test]
fn loss_that_only_the_probes_or_only_the_numbers_show_hides_no_policer() {
    for (loss, probed) in [(0.0, 0.7), (0.7, 0.01)] {
        let (mut rig, policed) = (Rig::default(), World { buffer: 0.0, ..CALM });
        rig.run(World { offered_mbit: 2.0, loss, probed: Some(probed), ..policed }, 10);
        assert!(rig.run(World { offered_mbit: 200.0, ..policed }, 10)[9].is_some(), "{loss}");
    }
}

#[test]
fn liars_cannot_hide_a_policer_from_an_idle_node() {
    let (mut rig, policed) = (Rig::default(), World { buffer: 0.0, liars: 3, ..CALM });
    rig.run(World { offered_mbit: 4.0, ..policed }, 10);
    assert!(rig.run(World { offered_mbit: 200.0, ..policed }, 10)[9].is_some());
}

/// Whether an overload of three times the link brings a grant within a second, in spite of so many `hiders`.
fn finds_its_limit(mut rig: Rig, hiders: u32, is_outward: bool) -> bool {
    rig.run(World { hiders, is_outward, ..CALM }, 20);
    rig.run(World { offered_mbit: 300.0, hiders, is_outward, ..CALM }, 10)[9].is_some()
}

// Bug 3406.
#[test]
fn receipts_that_claim_more_datagrams_than_were_sent_hide_no_limit() {
    assert!(finds_its_limit(Rig::default(), 1, true));
}

#[test]
fn a_flood_with_false_times_from_members_without_stake_hides_no_limit() {
    assert!(finds_its_limit(Rig { are_hiders_unstaked: true, ..Rig::default() }, 5, false));
}

// Bug 3681.
#[test]
fn members_without_stake_do_not_silence_the_only_peer_that_has_some() {
    let mut flows = Flows::outward();
    let mut read = |period: u32| {
        let (now, count) = (Time(0) + PERIOD * period, 100 * period);
        let sample = Sample {
            echoed: None,
            sent: count,
            handled: count,
            known: count,
            lag: 0,
            lag_back: None,
            process: 0,
        };
        (0..4).for_each(|peer| flows.note(now, ValidatorIndex(peer), sample));
        flows.read(now, (1, 0.0), |peer| if peer.0 == 0 { 0.1 } else { 0.0 }, None)
    };
    assert!((1..=5).map(&mut read).last().flatten().is_some());
}

// Bug 3682.
#[test]
fn a_grant_for_a_full_way_out_stays_under_a_light_load_although_the_node_was_held_up() {
    let (mut rig, calm) = (Rig::default(), World { is_outward: true, ..CALM });
    let mut run = |offered_mbit, periods, is_held_up: bool| {
        let period = |_| {
            // What it receives does not follow what it sends.
            rig.law.traffic.received += 10_000;
            is_held_up.then(|| rig.law.note_held_up(rig.now));
            rig.period(World { offered_mbit, is_heeded: false, buffer: 0.3, ..calm })
        };
        (0..periods).map(period).last().flatten()
    };
    run(40.0, 20, false);
    assert!(run(300.0, 30, true).is_some());
    assert!(run(5.0, 10, true).is_some() && run(5.0, 50, false).is_some());
}

// Bug 3101. The slew is the most that chrony makes by default.
#[test]
fn a_slewed_clock_is_no_limit_and_hides_none() {
    for (slew, is_outward) in [(0.083, false), (0.083, true), (-0.083, false), (-0.083, true)] {
        let (mut rig, calm) = (Rig::default(), World { is_outward, ..CALM });
        rig.run(calm, 20);
        for (slew, periods) in [(slew, 90), (0.0, 250)] {
            for _ in 0..periods {
                assert_eq!(rig.period(World { slew, ..calm }), None);
                assert!(!rig.law.is_overloaded(rig.now) && !rig.law.fears_bursts(rig.now));
            }
        }
        rig.run(World { slew, ..calm }, 20);
        assert!(rig.run(World { slew, offered_mbit: 300.0, ..calm }, 10)[9].is_some());
    }
}

// Bugs 2501 and 3011.
#[test]
fn a_grant_from_a_busy_spell_ends_once_the_same_load_is_carried_and_stays_under_a_lighter_one() {
    for (offered_mbit, stays) in [(40.0, false), (15.0, true)] {
        let mut rig = Rig::warmed();
        for nth in 0..100 {
            rig.law.note_held_up(rig.now);
            // Datagrams wait ever longer for a processor, and are then all handled.
            let waited = if nth % 20 < 12 { 0.0 } else { 0.04 * f64::from(nth % 20 - 11) };
            rig.period(World { route: CALM.route + waited, is_heeded: false, ..CALM });
        }
        assert!(rig.law.grant().is_some());
        let grants = rig.run(World { offered_mbit, ..CALM }, 30);
        assert_eq!(grants[29].is_some(), stays, "{grants:?}");
    }
}

// Bug 3010.
#[test]
fn a_grant_from_a_spell_of_loss_ends_once_more_than_it_had_measured_is_carried() {
    let mut rig = Rig::warmed();
    assert!(rig.run(World { loss: 0.6, are_sets_short: true, ..CALM }, 14)[13].is_some());
    let grants = rig.run(CALM, 60);
    assert_eq!(grants[59], None, "{grants:?}");
}

// Bug 3410.
#[test]
fn a_starved_node_stays_overloaded_through_long_periods_in_which_it_hears_nothing() {
    let (mut rig, world) = (Rig::warmed(), World { link_mbit: 4.0, is_heeded: false, ..CALM });
    rig.run(world, 40);
    for _ in 0..10 {
        for world in [World { are_others_silent: true, ..world }, world, world] {
            rig.now = rig.now + ms(700);
            assert!(rig.law.is_overloaded(rig.now));
            rig.period(world);
        }
    }
    assert!(!rig.law.is_overloaded(rig.now + ms(4000)));
}

// Bug 3010.
#[test]
fn a_grant_near_the_load_ends_within_three_seconds_only_if_a_narrowed_path_explains_it() {
    for has_narrowed in [false, true] {
        let mut rig = Rig::warmed();
        let lossy = World { loss: 0.25, are_sets_short: true, is_heeded: false, ..CALM };
        assert!(rig.run(lossy, 8)[7].is_some());
        if has_narrowed {
            rig.law.note_narrowed_path(rig.now);
        }
        assert_eq!(rig.run(World { is_heeded: false, ..CALM }, 30)[29].is_none(), has_narrowed);
    }
}

/// A leader that hands a link a burst in each slot of 200 ms. Its peers send a receipt every 25 ms.
#[derive(Default)]
struct Leader {
    law: Law,
    now: Time,
    link_free_at: Time,
    /// When each datagram that is on its way arrives, when it was sent, and to whom.
    flying: VecDeque<(Time, Time, usize)>,
    /// For each peer, the datagrams that were sent and that have come, and the times of the latest.
    peers: [(u32, u32, (Time, Time)); SENDERS as usize],
}

impl Leader {
    const LINK: Rate = Rate::mbit(40);

    /// Runs for so many milliseconds with bursts of so many `kilobytes`, on a `route` of that length.
    fn run(&mut self, millis: u64, kilobytes: usize, route: Duration) {
        for milli in 0..millis {
            self.now = self.now + ms(1);
            // The burst keeps to the declared 1 Gbit/s.
            let of_burst = kilobytes.saturating_sub(milli as usize % 200 * 120).min(120);
            let count = of_burst + usize::from(milli % 25 == 0) * 8;
            for peer in (0..self.peers.len()).cycle().take(count) {
                self.law.note_sent(self.now, BYTES as usize);
                self.link_free_at =
                    self.link_free_at.max(self.now) + Self::LINK.time_for(BYTES as usize);
                self.flying.push_back((self.link_free_at + route, self.now, peer));
                self.peers[peer].0 += 1;
            }
            while let Some((at, sent_at, peer)) = self.flying.pop_front_if(|it| it.0 <= self.now) {
                self.peers[peer] = (self.peers[peer].0, self.peers[peer].1 + 1, (sent_at, at));
            }
            for (peer, &(known, handled, (sent_at, at))) in
                (0..).zip(&self.peers).filter(|_| milli % 25 == 24)
            {
                let (echo, held) = (Head::time_of(sent_at), (self.now - at).as_micros() as u32);
                let receipt = Receipt {
                    echo,
                    held,
                    numbers: handled,
                    handled,
                    grant: Receipt::UNLIMITED,
                    cause: None,
                };
                let sample = (&receipt, Head::time_of(self.now));
                if handled > 0 {
                    self.law.note_receipt(self.now, ValidatorIndex(peer), sample, (known, 0));
                }
            }
            if milli % 100 == 99 {
                let given = Circumstances {
                    are_sets_short: false,
                    is_all_wanted: false,
                    median: None,
                    of_leaders: None,
                    probes_loss: Some(0.0),
                    slot_len: ms(200),
                    declared: Rate::mbit(1000),
                };
                self.law.end_period(self.now, &given, |_| 1.0 / f64::from(SENDERS));
            }
        }
    }

    fn warmed() -> Self {
        let mut leader = Self::default();
        leader.run(6000, 60, ms(15));
        leader
    }
}

// Bug 2704.
#[test]
fn a_leader_whose_bursts_outlast_their_slots_grants_its_true_link_within_three_slots() {
    for kilobytes in [2000, 6000] {
        let mut leader = Leader::warmed();
        leader.run(600, kilobytes, ms(15));
        let carried = leader.law.grant_without_dip().expect("it should have a grant");
        assert!(
            (36_000_000..46_000_000).contains(&carried.0),
            "{carried:?} after bursts of {kilobytes} kB"
        );
    }
}

#[test]
fn bursts_that_drain_within_their_slots_are_no_limit_even_if_the_route_grows_as_they_begin() {
    for route in [15, 165] {
        let mut leader = Leader::warmed();
        for _ in 0..20 {
            leader.run(200, 800, ms(route));
            assert_eq!(leader.law.grant(), None, "on a route of {route} ms");
        }
    }
}
