use super::*;

/// A path of 10 packets a millisecond, in virtual time.
#[derive(Clone, Copy)]
struct Path {
    round_trip_us: fn(second: u64) -> u64,
    loss: f64,
    longest_queue_ms: u64,
    jitter_us: u64,
    /// The run's length, and the last part of it that is measured.
    seconds: u64,
    measured: u64,
}

/// One connection on that path.
#[derive(Clone, Copy, Default)]
struct Sender {
    begins_ms: u64,
    /// Until then it has one packet under way at a time.
    busy_from_ms: u64,
    clock_ms: u64,
}

struct Flow {
    sender: Sender,
    it: Yielding,
    /// When each packet's fate is known, when it was sent, and whether it is lost.
    flight: VecDeque<(Instant, Instant, bool)>,
    paced_to: Instant,
    passed: f64,
}

struct Outcome {
    /// The share of the path that each sender has used, and all.
    shares: Vec<f64>,
    used: f64,
    longest_queue: Duration,
    lost: f64,
}

const TICK: Duration = Duration::from_micros(50);
const TICKS_PER_MS: u64 = 20;
const PLAIN: Path = Path {
    round_trip_us: |_| 50_000,
    loss: 0.0,
    longest_queue_ms: 200,
    jitter_us: 0,
    seconds: 20,
    measured: 5,
};

impl Flow {
    fn land(&mut self, now: Instant, mut jitter: impl FnMut() -> Duration) {
        while let Some((_, sent, is_lost)) = self.flight.pop_front_if(|(due, ..)| *due <= now) {
            if is_lost {
                self.it.on_congestion_event(now, sent, false, PACKET as u64);
            } else {
                self.it.note_ack(now + jitter(), sent, PACKET as u64);
                self.it.on_end_acks(now, self.flight.len() as u64 * PACKET as u64, false, None);
            }
        }
    }

    fn sends(&mut self, now: Instant, ms: u64, round_trip: Duration) -> bool {
        let packets = self.it.window() as f64 / PACKET;
        let most = if ms < self.sender.busy_from_ms { 1.0 } else { packets };
        let sends = ms >= self.sender.begins_ms
            && (self.flight.len() as f64) < most
            && now >= self.paced_to;
        if sends {
            // Quinn spreads a window over four fifths of a round trip.
            self.paced_to = self.paced_to.max(now - TICK) + round_trip.mul_f64(0.8 / packets);
        }
        sends
    }
}

fn share(path: Path, senders: &[Sender]) -> Outcome {
    let (start, mut rng) = (Instant::now(), fastrand::Rng::with_seed(1));
    let mut flows = Vec::from_iter(senders.iter().map(|&sender| {
        let it = Yielding::new(start, Duration::from_millis(sender.clock_ms));
        Flow { sender, it, flight: VecDeque::new(), paced_to: start, passed: 0.0 }
    }));
    let (mut free_at, mut dropped, mut longest_queue) = (start, 0.0, Duration::ZERO);
    for tick in 0..path.seconds * 1000 * TICKS_PER_MS {
        let (now, ms) = (start + TICK * tick as u32, tick / TICKS_PER_MS);
        if tick == (path.seconds - path.measured) * 1000 * TICKS_PER_MS {
            (dropped, longest_queue) = (0.0, Duration::ZERO);
            flows.iter_mut().for_each(|it| it.passed = 0.0);
        }
        let round_trip = Duration::from_micros((path.round_trip_us)(ms / 1000));
        for flow in &mut flows {
            flow.land(now, || Duration::from_micros(rng.u64(..=path.jitter_us)));
            if flow.sends(now, ms, round_trip) {
                let queue = free_at.saturating_duration_since(now);
                let is_dropped = queue > Duration::from_millis(path.longest_queue_ms);
                if is_dropped {
                    dropped += 1.0;
                } else {
                    free_at = free_at.max(now) + Duration::from_micros(100);
                    (flow.passed, longest_queue) = (flow.passed + 1.0, longest_queue.max(queue));
                }
                let is_lost = is_dropped || rng.f64() < path.loss;
                flow.flight.push_back((free_at + round_trip, now, is_lost));
            }
        }
    }
    let most = (path.measured * 10_000) as f64;
    let shares = Vec::from_iter(flows.iter().map(|it| it.passed / most));
    let used = shares.iter().sum();
    Outcome { shares, used, longest_queue, lost: dropped / (used * most + dropped) }
}

fn run(path: Path) -> Outcome {
    share(path, &[Sender::default()])
}

#[test]
fn it_fills_a_path_with_a_short_queue_despite_loss_or_a_route_that_changes() {
    let (longer, shorter) =
        (|s| if s < 5 { 50_000 } else { 150_000 }, |s| if s < 5 { 150_000 } else { 50_000 });
    for path in [
        PLAIN,
        Path { loss: 0.15, ..PLAIN },
        Path { round_trip_us: |_| 1000, ..PLAIN },
        Path { round_trip_us: longer, ..PLAIN },
        Path { round_trip_us: shorter, ..PLAIN },
    ] {
        let Outcome { used, longest_queue, .. } = run(path);
        assert!(used > 0.95 && longest_queue <= 2 * TARGET, "{used} with {longest_queue:?}");
    }
}

/// A round trip of 80 ms that grows by `US` after 5 s.
fn growing<const US: u64>(second: u64) -> u64 {
    if second < 5 { 80_000 } else { 80_000 + US }
}

const GROWING: [fn(u64) -> u64; 6] = [
    growing::<1600>,
    growing::<2200>,
    growing::<3000>,
    growing::<5000>,
    growing::<10_000>,
    growing::<20_000>,
];

// Bug 3102.
#[test]
fn a_route_that_grows_a_little_during_a_transfer_costs_under_a_fifth() {
    for round_trip_us in GROWING {
        let Outcome { used, .. } = run(Path { round_trip_us, measured: 15, ..PLAIN });
        let Outcome { longest_queue, .. } = run(Path { round_trip_us, ..PLAIN });
        assert!(used > 0.8 && longest_queue <= 2 * TARGET, "{used} with {longest_queue:?}");
    }
}

// Bug 3102.
#[test]
fn a_transfer_after_a_route_has_grown_starts_as_on_a_new_connection() {
    for round_trip_us in GROWING {
        let path = Path { round_trip_us, seconds: 8, measured: 2, ..PLAIN };
        let [old, new] = [0, 6000]
            .map(|begins_ms| share(path, &[Sender { begins_ms, busy_from_ms: 6000, clock_ms: 0 }]));
        assert!(old.used > 0.8 * new.used, "{} against {}", old.used, new.used);
    }
}

/// Eight senders that begin a second apart, and whose clocks are so far apart.
fn eight(clocks_ms: u64) -> [Sender; 8] {
    [0, 1, 2, 3, 4, 5, 6, 7].map(|it| Sender {
        begins_ms: 1000 * it,
        busy_from_ms: 0,
        clock_ms: clocks_ms * it,
    })
}

#[test]
fn senders_that_begin_one_after_the_other_share_a_path_evenly_and_leave_a_short_queue() {
    let Outcome { shares, used, longest_queue, .. } =
        share(Path { seconds: 30, ..PLAIN }, &eight(10));
    assert!(used > 0.95 && longest_queue <= 3 * TARGET, "{used} with {longest_queue:?}");
    assert!(shares.iter().all(|&it| it > 0.5 / 8.0), "{shares:?}");
}

#[test]
fn senders_whose_clocks_disagree_do_not_raise_the_queue_for_ever() {
    let Outcome { used, longest_queue, .. } = share(Path { seconds: 120, ..PLAIN }, &eight(250));
    assert!(used > 0.95 && longest_queue <= 8 * TARGET, "{used} with {longest_queue:?}");
}

#[test]
fn a_full_window_lets_a_keep_alive_pass_and_is_then_full_again() {
    let (now, in_flight) = (Instant::now(), 2 * FIRST_WINDOW as u64);
    let mut it = Yielding::new(now, Duration::ZERO);
    it.on_sent(now - KEEP_ALIVE, in_flight, 0);
    assert!(it.window() > in_flight + PACKET as u64);
    it.on_sent(now + Duration::from_secs(3600), PACKET as u64, 1);
    assert_eq!(it.window(), FIRST_WINDOW as u64);
}

#[test]
fn jitter_on_a_long_path_is_not_taken_for_a_queue() {
    let path = Path { round_trip_us: |_| 300_000, jitter_us: 8000, loss: 0.15, ..PLAIN };
    let Outcome { used, .. } = run(path);
    assert!(used > 0.95, "{used}");
}

#[test]
fn it_does_not_flood_a_path_that_has_no_queue() {
    let Outcome { used, lost, .. } = run(Path { longest_queue_ms: 1, ..PLAIN });
    assert!(used > 0.8 && lost < BORNE_LOSS, "{used} with {lost} lost");
}
