//! Fuzzes one transport that books its slots and keeps those of hostile peers, on either schedule.
//!
//! It must never book a slot for two references, whatever restarts (B3 to B5), and never sign one unless two thirds of the
//! others' stake have booked it for this process (B1).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use kestrel_protocol::{
    Body, Book, Booked, Cluster, Counters, Identity, Keeping, KeptLine, Message, Nonce, Reference,
    Roll, ScheduleKind, Standalone, StandaloneEvent, Time, Uncached, Validator, ValidatorFile,
    ValidatorIndex,
};
use kestrel_shred::Slot;

use crate::cast::{self, AUTHENTICATORS, KEYS, Path, STAKES};
use crate::{pick, script};

/// Slots are named by their distance from the running one.
#[derive(Arbitrary, Debug)]
enum Step {
    Book {
        from: u8,
        term: u8,
        reference: u8,
        first: i8,
        count: u8,
    },
    /// These peers answer one of the node's requests.
    Answer {
        peers: u8,
        request: u8,
        unbooked: u8,
        refuses: bool,
    },
    Publish(i8),
    Expect(u8),
    /// Time passes for so many fiftieths of a second.
    Wait(u8),
    /// A task on the keeper's file is done, or fails.
    Task {
        fails: bool,
    },
    Restart,
}

struct Rig {
    cluster: Arc<Cluster>,
    node: Standalone,
    now: Time,
    file: Vec<KeptLine>,
    /// The node's process clock as it has told it, and when it did.
    clock: (Nonce, Time),
    /// The peers' requests, by their nonces, and the reference that each slot has been booked for.
    asked: BTreeMap<Nonce, Vec<Slot>>,
    kept: BTreeMap<(ValidatorIndex, Slot), Reference>,
    /// This process's requests, and the peers that have booked each slot for it.
    requests: Vec<Book>,
    booked_by: BTreeMap<Slot, BTreeSet<usize>>,
}

/// Plays the steps that `input` encodes.
pub fn bookings(input: &[u8]) {
    for schedule in [ScheduleKind::Clock, ScheduleKind::Consensus] {
        bookings_counters(schedule, input);
    }
}

/// The same on one schedule. The counters of the node's last process show what it reached.
pub fn bookings_counters(schedule: ScheduleKind, input: &[u8]) -> Counters {
    let spec = cast::epoch(Path::Trees, Slot(0)..=Slot(0), STAKES);
    let validators = spec.validators.into_iter().map(|it| Validator { books_slots: true, ..it });
    let file = ValidatorFile::new(cast::ID, 1_700_000_000_000, validators.collect());
    let file = ValidatorFile { schedule, leaders: vec![KEYS[0].public()], ..file };
    let cluster = Arc::new(Cluster::new(file).unwrap());
    let now = cluster.clock().start(Slot(200));
    let mut rig = Rig {
        node: start(&cluster, now),
        cluster,
        now,
        file: vec![KeptLine::Forgotten(Slot(0))],
        clock: (Nonce(1 << 63), now),
        asked: BTreeMap::new(),
        kept: BTreeMap::new(),
        requests: Vec::new(),
        booked_by: BTreeMap::new(),
    };
    for step in script::<Step>(input, 200) {
        rig.now = rig.now + Duration::from_millis(5);
        rig.play(step);
        rig.drain();
    }
    rig.node.link().counters().clone()
}

fn start(cluster: &Arc<Cluster>, now: Time) -> Standalone {
    let identity = Identity::with_one_key(KEYS[0].clone(), now.0);
    let mut node = Standalone::new(cluster.clone(), identity, Arc::new(Uncached), now, 1 << 20);
    node.allow_signing_from(Slot(0));
    node
}

impl Rig {
    fn play(&mut self, step: Step) {
        let running = self.cluster.clock().slot_at(self.now).unwrap();
        let near = |offset: i8| Slot(running.0.saturating_add_signed(offset.into()));
        match step {
            Step::Book { from, term, reference, first, count } => {
                let slots = (near(first).0..).take(usize::from(count % 64) + 1).map(Slot).collect();
                let reference = Reference((reference % 4).into());
                let book = Book { term: (term % 2).into(), reference, slots };
                // The first may draw only the node's clock.
                for _ in 0..2 {
                    self.now = self.now + Duration::from_micros(1);
                    let nonce = Nonce(self.clock.0.0 + (self.now - self.clock.1).as_nanos() as u64);
                    self.asked.insert(nonce, book.slots.clone());
                    self.send(usize::from(from % 2) + 1, Message::Book(nonce, book.clone()));
                }
            }
            Step::Answer { peers, request, unbooked, refuses } => {
                let Some(Book { reference, slots, .. }) =
                    pick(&self.requests, request % 4).cloned()
                else {
                    return;
                };
                let booked = !u64::from(unbooked);
                let answer =
                    Booked { reference, booked, refused: if refuses { !booked } else { 0 } };
                for peer in (1..KEYS.len()).filter(|peer| peers >> peer & 1 == 1) {
                    for slot in among(&slots, booked) {
                        self.booked_by.entry(slot).or_default().insert(peer);
                    }
                    self.send(peer, Message::Booked(Nonce(0), answer));
                }
            }
            Step::Publish(offset) => {
                let slot = near(offset % 4);
                _ = self.node.open_slot(self.now, slot, KEYS[0].public());
                _ = self.node.begin_block(self.now, slot, None);
                _ = self.node.finish_block(self.now, slot);
            }
            Step::Expect(offset) => {
                _ = self.node.expect_slot(self.now, Slot(running.0 + u64::from(offset)))
            }
            Step::Wait(time) => {
                self.now = self.now + Duration::from_millis(20 * u64::from(time % 64))
            }
            Step::Task { fails } => {
                let Some(task) = self.node.poll_keeper_task() else { return };
                let result =
                    if fails { Err("a fault".into()) } else { task.run_on(&mut self.file) };
                self.node.end_keeper_task(self.now, result);
            }
            Step::Restart => {
                self.node = start(&self.cluster, self.now);
                (self.requests, self.booked_by) = Default::default();
            }
        }
    }

    fn send(&mut self, from: usize, message: Message) {
        let packet = AUTHENTICATORS[from].seal(ValidatorIndex(0), message.encode());
        self.node.receive_datagrams(self.now, &[&packet.to_bytes()]);
        self.drain();
    }

    fn drain(&mut self) {
        self.node.tick(self.now);
        while let Some(event) = self.node.poll() {
            if let StandaloneEvent::Sign(request) = event {
                let peers = self.booked_by.get(&request.header.slot).into_iter().flatten();
                let stake: u64 = peers.map(|&peer| STAKES[peer]).sum();
                assert!(
                    3 * stake >= 2 * STAKES[1..].iter().sum::<u64>(),
                    "an unbooked slot is signed"
                );
            }
        }
        let mut answers = Vec::new();
        while let Some(sent) = self.node.link_mut().poll_transmit() {
            let Body::Message(bytes) = sent.body else { continue };
            match Message::parse(&bytes).expect("a node's own messages parse") {
                Message::Clock(_, reading, _) => self.clock = (reading, self.now),
                Message::Book(_, book) if !self.requests.contains(&book) => {
                    self.requests.push(book)
                }
                Message::Booked(nonce, Booked { reference, booked, .. }) => {
                    for slot in among(&self.asked[&nonce], booked) {
                        let first = *self.kept.entry((sent.to, slot)).or_insert(reference);
                        assert_eq!(first, reference, "slot {slot} is booked twice");
                    }
                }
                // A keeper books nothing until its peers have answered. They know no other file, and no later time.
                Message::Keeping(echo, Keeping::Roll(_)) => {
                    let roll = Keeping::Roll(Roll { echo, ..Roll::default() });
                    answers.push((sent.to.get(), Message::Keeping(0, roll)));
                }
                _ => {}
            }
        }
        answers.into_iter().for_each(|(peer, answer)| self.send(peer, answer));
    }
}

/// The `slots` whose bits are set in `mask`.
fn among(slots: &[Slot], mask: u64) -> impl Iterator<Item = Slot> {
    slots.iter().zip(0..).filter(move |(_, bit)| mask >> bit & 1 == 1).map(|(&slot, _)| slot)
}
