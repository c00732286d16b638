//! Messages keep their promises while peers join, leave, move, crash and fail over.
//!
//! One validator stays, and exchanges numbered messages with each of the others. The seed, which `NET_SEED` changes, draws the
//! order of the changes, the messages' lengths, and which calls are cancelled.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kestrel_messages::{Error, Messenger};
use kestrel_node::{Config, EpochSpec, PublicKey, Slot, Transport, Validator, generate_key};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::followers::{OPEN, follow, start_upstream, take_over};
use crate::relay::{Path, Relay};
use crate::rig::{Host, Rig, TOPIC, free_address, run, until};

/// What one process's listener has got, as senders and numbers.
type Heard = Arc<Mutex<Vec<(PublicKey, u32)>>>;

/// The processes that have run under one key. Only the last may be running.
#[derive(Clone)]
struct Party {
    key: PublicKey,
    processes: Arc<Mutex<Vec<(Host, Heard)>>>,
}

impl Party {
    fn new(host: Host) -> Self {
        let party = Self { key: host.key(), processes: Arc::default() };
        party.continue_as(host);
        party
    }

    fn continue_as(&self, host: Host) {
        let (mut listener, heard) = (host.listen(TOPIC).unwrap(), Heard::default());
        self.processes.lock().unwrap().push((host, heard.clone()));
        tokio::spawn(async move {
            while let Ok(it) = listener.next().await {
                let number = u32::from_le_bytes(*it.bytes.first_chunk().unwrap());
                assert!(it.bytes[4..].iter().all(|&byte| byte == number as u8));
                heard.lock().unwrap().push((it.from, number));
            }
        });
    }

    fn latest<T>(&self, read: impl FnOnce(&Host) -> T) -> T {
        read(&self.processes.lock().unwrap().last().unwrap().0)
    }

    fn node(&self) -> Transport {
        self.latest(|it| it.node.clone())
    }

    /// The numbers that each process has got from `sender`.
    fn heard_from(&self, sender: PublicKey) -> Vec<Vec<u32>> {
        let numbers = |(_, heard): &(Host, Heard)| {
            heard.lock().unwrap().iter().filter(|it| it.0 == sender).map(|it| it.1).collect()
        };
        self.processes.lock().unwrap().iter().map(numbers).collect()
    }
}

struct Call {
    /// The receiver's processes that it may have reached.
    processes: std::ops::RangeInclusive<usize>,
    /// It is `None` if the call was cancelled.
    outcome: Option<Result<(), Error>>,
}

/// The calls from one party to another, one after the other. A call's number is its index.
struct Series {
    from: Party,
    to: Party,
    calls: Arc<Mutex<Vec<Call>>>,
    task: JoinHandle<()>,
}

impl Series {
    fn start(from: &Party, to: &Party, mut rng: fastrand::Rng) -> Self {
        let calls = Arc::<Mutex<Vec<Call>>>::default();
        let (sender, receiver, record) = (from.clone(), to.clone(), calls.clone());
        let task = tokio::spawn(async move {
            for number in 0_u32.. {
                let len = [10, 1000, 20_000, 65_000, 100_000][rng.usize(..5)];
                let bytes = [&number.to_le_bytes()[..], &vec![number as u8; len]].concat();
                let patience = if rng.u8(..5) == 0 { rng.u64(..10) } else { 100_000 };
                let processes = || receiver.processes.lock().unwrap().len();
                let (first, messenger) =
                    (processes() - 1, sender.latest(|it| Messenger::clone(it)));
                let call = messenger.send(receiver.key, TOPIC, bytes);
                let outcome = timeout(Duration::from_millis(patience), call).await.ok();
                record.lock().unwrap().push(Call { processes: first..=processes() - 1, outcome });
                sleep(Duration::from_millis(rng.u64(..20))).await;
            }
        });
        Self { from: from.clone(), to: to.clone(), calls, task }
    }

    /// Waits until five more calls have succeeded, and the last of them has been read.
    async fn await_progress(&self) {
        let known = self.calls.lock().unwrap().len();
        until(async || {
            let calls = self.calls.lock().unwrap();
            let mut sent = (known..calls.len()).filter(|&it| calls[it].outcome == Some(Ok(())));
            let heard = self.to.heard_from(self.from.key);
            sent.nth(4).is_some_and(|it| heard.last().unwrap().contains(&(it as u32)))
        })
        .await;
    }

    /// Waits for the listener to have read all, unless the receiver `has_left`.
    async fn check(&self, has_left: bool) {
        let is_lost = |heard: &[Vec<u32>], number: u32, call: &Call| {
            // A process takes its unread messages with it, and those are the last.
            let running = heard.len() - usize::from(!has_left);
            let may_have_dropped =
                |it: usize| it < running && heard[it].last().is_none_or(|&last| last < number);
            call.outcome == Some(Ok(()))
                && !heard.iter().any(|it| it.contains(&number))
                && !call.processes.clone().any(may_have_dropped)
        };
        until(async || {
            let (heard, calls) = (self.to.heard_from(self.from.key), self.calls.lock().unwrap());
            !(0..).zip(&*calls).any(|(number, call)| is_lost(&heard, number, call))
        })
        .await;
        let heard = self.to.heard_from(self.from.key).concat();
        assert!(heard.is_sorted_by(|a, b| a < b), "out of order, or repeated: {heard:?}");
        let heard = BTreeSet::from_iter(heard);
        for (number, call) in (0..).zip(&*self.calls.lock().unwrap()) {
            if let Some(Err(error)) = &call.outcome {
                assert!(error.may_be_delivered() || !heard.contains(&number), "{number}: {error}");
            }
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Change {
    /// A follower becomes a validator, and another validator leaves and stops.
    Epoch,
    Restart,
    Move,
    /// A peer on a lossy path restarts without a word.
    Crash,
    Failover,
}

const STAYER: usize = 0;
const MOVER: usize = 1;
const CRASHER: usize = 2;
const FAILER: usize = 3;
const LEAVER: usize = 4;
const JOINER: usize = 5;

struct World {
    rig: Rig,
    parties: Vec<Party>,
    relay: Relay,
    crasher: Box<dyn Fn(&Rig) -> Config>,
    spare: Option<Host>,
    mover_is_at: Option<std::net::SocketAddr>,
    next_epoch: Vec<Validator>,
    has_next_epoch: bool,
}

impl World {
    async fn start() -> Self {
        let mut rig = Rig::new(5);
        rig.file.validators[FAILER].books_slots = true;
        let bound = [STAYER, CRASHER].map(|it| rig.file.validators[it].address);
        let path = Path { loss: 0.05, delay: Duration::from_millis(2), ..Path::default() };
        let relay = Relay::start(bound, path, |_| {});
        rig.file.validators[CRASHER].address = relay.addresses[1];
        let stayer_through_relay = relay.addresses[0];
        let crasher = Box::new(move |rig: &Rig| {
            let mut file = rig.file.clone();
            file.validators[STAYER].address = stayer_through_relay;
            let cluster = kestrel_node::Cluster::new(file).unwrap();
            let mut config = Config::without_ledger(cluster, rig.keys[CRASHER].clone());
            config.bind = Some(bound[1]);
            config
        });
        let mut config = rig.with_ledger(&rig.keys[FAILER]);
        (config.spare_key, config.feed) = (Some(generate_key()), OPEN);
        config.upstreams = vec![bound[0].to_string().parse().unwrap()];
        config.public_address = Some(free_address());
        let hosts = [
            start_upstream(&rig, STAYER),
            rig.start(MOVER),
            Host::start(crasher(&rig)),
            rig.start(FAILER),
            rig.start(LEAVER),
            follow(&rig, free_address(), bound[0]).await,
        ];
        let mut next_epoch = rig.file.validators.clone();
        next_epoch[LEAVER] = Validator::new(hosts[JOINER].key(), 1, hosts[JOINER].node.address());
        let (parties, spare) = (hosts.map(Party::new).into(), Some(Host::start(config)));
        let (mover_is_at, has_next_epoch) = (None, false);
        Self { rig, parties, relay, crasher, spare, mover_is_at, next_epoch, has_next_epoch }
    }

    async fn enter_next_epoch(&self, node: &Transport) {
        let epoch = EpochSpec::new(Slot(100)..=Slot(99_999), self.next_epoch.clone());
        node.add_epoch(epoch).await.unwrap();
        node.open_slot(Slot(100), self.parties[STAYER].key).await.unwrap();
    }

    async fn make(&mut self, change: Change) {
        match change {
            Change::Epoch => {
                let nodes = [JOINER, STAYER, MOVER, FAILER].map(|it| self.parties[it].node());
                for node in nodes.iter().chain(self.spare.iter().map(|it| &it.node)) {
                    self.enter_next_epoch(node).await;
                }
                self.parties[LEAVER].node().shutdown().await;
                self.has_next_epoch = true;
            }
            Change::Restart | Change::Move => {
                if matches!(change, Change::Move) {
                    self.mover_is_at = Some(free_address());
                }
                self.parties[MOVER].node().shutdown().await;
                let mut config = self.rig.config(&self.rig.keys[MOVER]);
                config.public_address = self.mover_is_at;
                self.parties[MOVER].continue_as(Host::start(config));
                if self.has_next_epoch {
                    self.enter_next_epoch(&self.parties[MOVER].node()).await;
                }
            }
            Change::Crash => {
                self.relay.cut(0, true);
                self.parties[CRASHER].node().shutdown().await;
                sleep(Duration::from_millis(50)).await;
                self.relay.cut(0, false);
                self.parties[CRASHER].continue_as(Host::start((self.crasher)(&self.rig)));
            }
            Change::Failover => {
                self.parties[FAILER].node().shutdown().await;
                let spare = self.spare.take().unwrap();
                let node = spare.node.clone();
                self.parties[FAILER].continue_as(spare);
                take_over(&node).await;
            }
        }
    }
}

#[test]
fn messages_come_once_in_order_and_with_true_marks_while_peers_change() {
    use Change::*;
    let seed = std::env::var("NET_SEED").map_or(0, |it| it.parse().unwrap());
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut changes = [Epoch, Restart, Restart, Move, Move, Crash, Crash, Crash, Failover];
    rng.shuffle(&mut changes);
    run(async {
        let mut world = World::start().await;
        let (stayer, leaver) = (&world.parties[STAYER], world.parties[LEAVER].key);
        let ends = world.parties[1..].iter().flat_map(|it| [(stayer, it), (it, stayer)]);
        let all = Vec::from_iter(ends.map(|(from, to)| Series::start(from, to, rng.fork())));
        for change in changes.into_iter().map(Some).chain([None]) {
            let is_open =
                |it: &&Series| !world.has_next_epoch || ![it.from.key, it.to.key].contains(&leaver);
            for series in all.iter().filter(is_open) {
                series.await_progress().await;
            }
            println!("next: {change:?}");
            if let Some(change) = change {
                world.make(change).await;
            }
        }
        all.iter().for_each(|it| it.task.abort());
        for series in &all {
            series.check(series.to.key == leaver).await;
        }
        Ok(())
    });
}
