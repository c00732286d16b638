//! A seeded search over the faults of a validator that books its slots, on whole nodes in virtual time.
//!
//! Its hosts are wiped, restored, copied, paused and cut off, and take over at will. Each is given the false floor 0, and
//! is asked for a block of its own in every slot. Their signers keep no record, which is the worst that restoring or copying
//! one can do. No slot may get two signatures. Whatever has happened, a spare that takes over must sign within 3 s.
//!
//! Stepped nodes send no notices. So a packet goes to every process with its key, and no host hears of a later term.
//! `FAILOVER_SEEDS=FIRST..END` picks other seeds.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};

use kestrel_node::protocol::{KeptLine, Uncached, WallOffset};
use kestrel_node::rig::{SteppedNode, Worker};
use kestrel_node::shred::SetId;
use kestrel_node::{
    Cluster, ClusterId, Config, Error, Node, PendingSignature, PublicKey, ScheduleKind, SecretKey,
    Signer, Slot, TakeoverError, Time, Validator, ValidatorFile,
};
use kestrel_testkit::{FrailDisk, Image};

const GENESIS_MS: u64 = 1_800_000_000_000;
const SLOT_MS: u64 = 400;
const TICK_MS: u64 = 10;
const ROUNDS: usize = 3;
const FAULTS_IN_A_ROUND: usize = 16;

/// The validator's first host, its two spares, and a machine for copies of any of them.
const HOSTS: usize = 4;
/// The validator of each machine. The last runs copies of validator 1, which is the one faulty keeper of four.
const VALIDATORS: [usize; 9] = [0, 0, 0, 0, 1, 2, 3, 4, 1];

/// The first sets that the key has signed in each slot, and for which machines.
type Signatures = Arc<Mutex<BTreeMap<Slot, BTreeSet<(SetId, usize)>>>>;

/// Signs whatever it is asked, even if the node has stopped waiting.
struct Witness {
    machine: usize,
    signatures: Signatures,
}

impl Signer for Witness {
    fn public_key(&self) -> PublicKey {
        key(0).public()
    }

    fn sign(&self, pending: PendingSignature) {
        let header = pending.request().header;
        let mut signatures = self.signatures.lock().unwrap();
        let versions = signatures.entry(header.slot).or_default();
        versions.insert((header.id(), self.machine));
        assert_eq!(versions.len(), 1, "slot {} is signed twice", header.slot);
        Signer::sign(&key(0), pending);
    }
}

fn key(number: usize) -> SecretKey {
    SecretKey::from_seed([number as u8 + 1; 32])
}

/// All that a backup of a machine holds.
#[derive(Clone, Default)]
struct Files {
    /// It is `None` if the disk is blank.
    disk: Option<Image>,
    bookings: Vec<KeptLine>,
    spare_key: Option<SecretKey>,
}

struct Process {
    node: Node,
    stepped: SteppedNode,
    calls: Vec<Pin<Box<dyn Future<Output = ()>>>>,
}

#[derive(Default)]
struct Machine {
    process: Option<Process>,
    disk: FrailDisk,
    bookings: Vec<KeptLine>,
    spare_key: Option<SecretKey>,
    backups: Vec<Files>,
    /// The datagrams on their way here, by when they arrive.
    inbox: BTreeMap<u64, Vec<Vec<u8>>>,
    paused_until: u64,
    signer_paused_until: u64,
}

impl Machine {
    fn files(&self, seed: u64) -> Files {
        let disk = Some(self.disk.machine().image.after_power_cut(seed));
        Files { disk, bookings: self.bookings.clone(), spare_key: self.spare_key.clone() }
    }

    /// Makes a call whose outcome does not matter.
    fn call<F: Future + 'static>(&mut self, call: impl FnOnce(Node) -> F) {
        if let Some(process) = &mut self.process {
            let call = call(process.node.clone());
            process.calls.push(Box::pin(async { drop(call.await) }));
        }
    }
}

struct Search {
    random: fastrand::Rng,
    file: ValidatorFile,
    machines: Vec<Machine>,
    signatures: Signatures,
    /// Milliseconds since genesis.
    now: u64,
    loss_percent: u8,
    /// The pairs of machines of which the first does not reach the second.
    cuts: BTreeSet<(usize, usize)>,
}

impl Search {
    fn new(seed: u64, schedule: ScheduleKind) -> Self {
        let entry = |number: usize| Validator {
            books_slots: number == 0,
            ..Validator::new(key(number).public(), 1, ([10, 0, 0, number as u8 + 1], 7500).into())
        };
        let mut file =
            ValidatorFile::new(ClusterId([3; 32]), GENESIS_MS, (0..5).map(entry).collect());
        (file.schedule, file.slot_ms) = (schedule, SLOT_MS as u32);
        // Without a list, a validator under consensus books each slot only when it is asked to publish.
        if schedule == ScheduleKind::Clock || seed.is_multiple_of(2) {
            file.leaders = vec![key(0).public()];
        }
        let mut search = Self {
            random: fastrand::Rng::with_seed(seed),
            file,
            machines: VALIDATORS.map(|_| Machine::default()).into(),
            signatures: Signatures::default(),
            now: 0,
            loss_percent: 0,
            cuts: BTreeSet::new(),
        };
        for machine in 0..VALIDATORS.len() - 1 {
            let spare_key = (1..HOSTS).contains(&machine).then(|| key(10 + machine));
            search.start(machine, Files { spare_key, ..Files::default() });
        }
        search
    }

    fn time(&self) -> Time {
        Time::from_unix_ms(GENESIS_MS + self.now)
    }

    /// Kills any process on the machine, and starts one on `files`.
    fn start(&mut self, index: usize, files: Files) {
        let (now, cluster) = (self.time(), Cluster::new(self.file.clone()).unwrap());
        let (machine, is_blank) = (&mut self.machines[index], files.disk.is_none());
        machine.process = None;
        machine.disk = FrailDisk::new(files.disk.unwrap_or_default());
        (machine.bookings, machine.spare_key) = (files.bookings, files.spare_key);
        (machine.paused_until, machine.signer_paused_until) = (0, 0);
        let mut config = Config::new(cluster, key(VALIDATORS[index]), "/data");
        config.disk = Some(Arc::new(machine.disk.clone()));
        config.spare_key = machine.spare_key.clone();
        if index < HOSTS {
            config.signer =
                Some(Arc::new(Witness { machine: index, signatures: self.signatures.clone() }));
        }
        if is_blank {
            Node::format(&config).unwrap();
        }
        let (seed, compute) = (self.random.u64(..), Arc::new(Uncached));
        let (node, stepped) =
            SteppedNode::start(config, seed, compute, now, WallOffset(0)).unwrap();
        machine.process = Some(Process { node, stepped, calls: Vec::new() });
        machine.call(async |node| node.set_last_root(None).await);
        machine.call(async |node| node.allow_signing_from(Slot(0)).await);
    }

    /// Has every engine enter the slot that begins now. A host's may also ask for an earlier one again.
    fn begin_slot(&mut self) {
        let slot = self.now / SLOT_MS;
        let is_opened = self.file.schedule == ScheduleKind::Consensus;
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let again = slot.saturating_sub(self.random.u64(1..6));
            for slot in [again, slot].map(Slot) {
                let bytes = self.random.u64(..).to_le_bytes().to_vec();
                machine.call(async move |node| {
                    if is_opened {
                        node.open_slot(slot, key(0).public()).await?;
                    }
                    if index < HOSTS {
                        node.publish(slot, None, bytes).await?;
                    }
                    Ok::<_, Error>(())
                });
            }
        }
    }

    fn step(&mut self, index: usize) {
        let (now, time, machine) = (self.now, self.time(), &mut self.machines[index]);
        let Some(process) = machine.process.as_mut().filter(|_| now >= machine.paused_until) else {
            return;
        };
        let later = machine.inbox.split_off(&(now + 1));
        let arrived = std::mem::replace(&mut machine.inbox, later);
        let datagrams = Vec::from_iter(arrived.values().flatten().map(Vec::as_slice));
        let mut context = Context::from_waker(Waker::noop());
        process.calls.retain_mut(|call| call.as_mut().poll(&mut context).is_pending());
        let turn = process.stepped.turn(time, WallOffset(0), &datagrams);
        process.stepped.keep_bookings(&mut machine.bookings);
        let signer = (now >= machine.signer_paused_until).then_some(Worker::Sign);
        for worker in [Worker::Write, Worker::Serve].into_iter().chain(signer) {
            while process.stepped.has_work(worker) {
                process.stepped.work(worker);
            }
        }
        let cluster = process.stepped.protocol().cluster().clone();
        let index_of = |validator: usize| cluster.index_of(&self.file.validators[validator].key);
        for (receiver, datagram) in turn.datagrams {
            for (to, validator) in VALIDATORS.into_iter().enumerate() {
                let is_lost =
                    self.cuts.contains(&(index, to)) || self.random.u8(..100) < self.loss_percent;
                if index_of(validator) == Some(receiver)
                    && !is_lost
                    && self.machines[to].process.is_some()
                {
                    let inbox = self.machines[to].inbox.entry(now + self.random.u64(1..50));
                    inbox.or_default().push(datagram.to_bytes());
                }
            }
        }
    }

    fn run_for(&mut self, ms: u64) {
        for _ in 0..ms / TICK_MS {
            self.now += TICK_MS;
            if self.now.is_multiple_of(SLOT_MS) {
                self.begin_slot();
            }
            (0..VALIDATORS.len()).for_each(|machine| self.step(machine));
        }
    }

    /// What a machine comes back with after a crash, a wipe or a restore. `source` has made the backups.
    fn files_for(&mut self, source: usize) -> Files {
        let (seed, machine) = (self.random.u64(..), &mut self.machines[source]);
        let latest = machine.files(seed);
        machine.backups.push(latest.clone());
        let files = match self.random.u8(..3) {
            0 => latest.clone(),
            1 => Files { spare_key: latest.spare_key.clone(), ..Files::default() },
            _ => self.random.choice(&machine.backups).unwrap().clone(),
        };
        // Under consensus, only a faulty keeper loses its file of bookings (B5).
        if VALIDATORS[source] > 1 { Files { bookings: latest.bookings, ..files } } else { files }
    }

    fn fault(&mut self) {
        let (kind, host) = (self.random.u8(..12), self.random.usize(..HOSTS));
        let (keeper, until) =
            (self.random.usize(HOSTS..VALIDATORS.len() - 1), self.now + self.random.u64(..4000));
        println!("at {} ms: a fault of kind {kind}, at host {host} or keeper {keeper}", self.now);
        let mut restart = |machine, source| {
            let files = self.files_for(source);
            self.start(machine, files);
        };
        match kind {
            0 | 1 => restart(host, host),
            2 => restart(HOSTS - 1, host),
            3 => restart(keeper, keeper),
            4 => restart(VALIDATORS.len() - 1, HOSTS),
            5 => self.machines[host].paused_until = until,
            6 => self.machines[host].signer_paused_until = until,
            7 => self.machines[keeper].paused_until = until,
            8 | 9 => {
                // Each host keeps about two thirds of the keepers.
                let pairs =
                    (0..HOSTS).flat_map(|host| (HOSTS..VALIDATORS.len()).map(move |it| (host, it)));
                let cut = Vec::from_iter(pairs.filter(|_| self.random.u8(..3) == 0));
                self.cuts = cut.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]).collect();
                self.loss_percent = [0, 15][usize::from(kind - 8)];
            }
            _ => self.machines[host]
                .call(async |node| node.force_take_over(&node.bid().await?, Slot(0)).await),
        }
    }

    /// Mends the keepers and the network, and has a spare take over. The other hosts stay as they are, or die just then.
    fn fail_over(&mut self) {
        (self.cuts, self.loss_percent) = Default::default();
        self.machines[VALIDATORS.len() - 1].process = None;
        let spare = self.random.usize(1..HOSTS - 1);
        if self.machines[spare].process.is_none() {
            let files = self.files_for(spare);
            self.start(spare, files);
        }
        // No pause lasts longer, and nor does the silence of a keeper that has restarted (B4).
        self.run_for(4000);
        let dead = Vec::from_iter((0..HOSTS).filter(|&it| it != spare && self.random.bool()));
        println!("at {} ms: host {spare} takes over, and {dead:?} die", self.now);
        dead.iter().for_each(|&host| self.machines[host].process = None);
        let (outcome, first_slot) = (Rc::new(Cell::new(None)), Slot(self.now / SLOT_MS + 1));
        let report = outcome.clone();
        self.machines[spare].call(async move |node| {
            report.set(Some(async { node.take_over(&node.bid().await?).await }.await));
        });
        self.run_for(3000);
        outcome.take().expect("the takeover ends").unwrap();
        let signatures = self.signatures.lock().unwrap();
        let has_signed = signatures.range(first_slot..).flat_map(|it| it.1).any(|it| it.1 == spare);
        assert!(has_signed, "host {spare} has signed nothing within 3 s of its takeover");
    }
}

// Bug 3357.
#[test]
fn a_takeover_with_a_held_up_bid_is_confirmed_only_once_a_later_term_could_have_been_heard_of() {
    for is_overtaken in [false, true] {
        let mut search = Search::new(0, ScheduleKind::Consensus);
        let (bids, outcome) = (Rc::new(RefCell::new(Vec::new())), Rc::new(Cell::new(None)));
        for spare in [1, 2] {
            let bids = bids.clone();
            search.machines[spare].call(async move |node| {
                let bid = node.bid().await.unwrap();
                bids.borrow_mut().push(bid);
            });
            search.run_for(1000);
        }
        let ([first, later], report) = (<[_; 2]>::try_from(bids.take()).unwrap(), outcome.clone());
        search.machines[1].call(async move |node| report.set(Some(node.take_over(&first).await)));
        search.run_for(500);
        if is_overtaken {
            // That has the effect of a notice.
            search.machines[1].call(async move |node| node.hand_over(&later).await);
        }
        search.run_for(1000);
        let outcome = outcome.take().expect("the takeover ends");
        let is_refused = matches!(outcome, Err(Error::Takeover(TakeoverError::Overtaken(_))));
        assert_eq!((outcome.is_ok(), is_refused), (!is_overtaken, is_overtaken), "{outcome:?}");
    }
}

fn search(schedule: ScheduleKind) {
    let seeds = std::env::var("FAILOVER_SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut search = Search::new(seed, schedule);
        for _ in 0..ROUNDS {
            for _ in 0..FAULTS_IN_A_ROUND {
                let rest = search.random.u64(..1500);
                search.run_for(rest);
                search.fault();
            }
            search.fail_over();
        }
        let slots = search.signatures.lock().unwrap().len();
        println!("{slots} of {} slots are signed", search.now / SLOT_MS);
    }
}

#[test]
fn no_faults_of_hosts_signers_and_keepers_have_a_slot_signed_twice_or_delay_a_takeover_on_the_clock()
 {
    search(ScheduleKind::Clock);
}

#[test]
fn no_faults_of_hosts_signers_and_keepers_do_either_if_slots_follow_consensus() {
    search(ScheduleKind::Consensus);
}

#[test]
fn a_seed_gives_the_same_run_each_time() {
    let run = |()| {
        let mut search = Search::new(5, ScheduleKind::Clock);
        for _ in 0..FAULTS_IN_A_ROUND {
            search.run_for(500);
            search.fault();
        }
        (search.random.get_seed(), search.signatures.lock().unwrap().clone())
    };
    let [first, second] = [(); 2].map(run);
    assert!(first == second && !first.1.is_empty());
}
