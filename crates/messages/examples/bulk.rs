//! Measures a bulk transfer between two members, and what it does to their votes and blocks.
//!
//! ```sh
//! cargo run --release -p kestrel-messages --example bulk -- --members 2000 --megabytes 2000
//! cargo run --release -p kestrel-messages --example bulk -- --loss 15 --round-trip-ms 50 --megabytes 50
//! cargo run --release -p kestrel-messages --example bulk -- --bottleneck-mbit 100 --round-trip-ms 50 --block-bytes 10000 --controller bbr
//! ```
//!
//! Both run in this process, and any other members are down. With loss, delay or a bottleneck, a relay on loopback joins them.

#[path = "../tests/messages/relay.rs"]
mod relay;

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use clap::Parser;
use futures_util::{StreamExt, stream};
use kestrel_messages::Messenger;
use kestrel_node::{
    Bytes, Cluster, ClusterId, Config, ScheduleKind, Slot, Topic, Transport, Validator,
    ValidatorFile, generate_key,
};
use quinn::congestion::{BbrConfig, CubicConfig, NewRenoConfig};
use relay::{Path, Relay};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{sleep, timeout};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Controller {
    Yielding,
    Bbr,
    Cubic,
    NewReno,
}

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 2)]
    members: u32,
    #[arg(long, default_value_t = 50)]
    megabytes: usize,
    #[arg(long, default_value_t = 5_000_000)]
    message_bytes: usize,
    /// How many messages are under way at once.
    #[arg(long, default_value_t = 4)]
    together: usize,
    /// The percentage of datagrams that are lost each way.
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u64,
    /// Half of the datagrams take this much longer.
    #[arg(long, default_value_t = 0)]
    detour_us: u64,
    /// A bottleneck of which the nodes are not told, and the length of its queue.
    #[arg(long, default_value_t = 0.0)]
    bottleneck_mbit: f64,
    #[arg(long, default_value_t = 100)]
    queue_ms: u64,
    /// The link that each member declares.
    #[arg(long, default_value_t = 1000)]
    link_mbit: u32,
    /// Blocks are timed only among two members, since they would be routed through those that are down.
    #[arg(long, default_value_t = 100_000)]
    block_bytes: usize,
    #[arg(long, value_enum, default_value_t = Controller::Yielding)]
    controller: Controller,
    /// How long votes and blocks are timed without messages, and the most that the transfer gets.
    #[arg(long, default_value_t = 5)]
    quiet_s: u64,
    #[arg(long, default_value_t = 30)]
    limit_s: u64,
}

/// The delays that have been measured since they were last taken.
#[derive(Clone, Default)]
struct Delays(Arc<Mutex<Vec<Duration>>>);

impl Delays {
    fn note(&self, delay: Duration) {
        self.0.lock().unwrap().push(delay);
    }

    fn take(&self) -> String {
        let mut all = std::mem::take(&mut *self.0.lock().unwrap());
        all.sort();
        let at = |percent| {
            all.get(all.len() * percent / 100)
                .map_or(f64::NAN, |it: &Duration| it.as_secs_f64() * 1e3)
        };
        format!("p50 {:.1} p99 {:.1} ms of {}", at(50), at(99), all.len())
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn start(args: &Args) -> ([Transport; 2], Option<Relay>) {
    let bound = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let bound = bound.map(|it| it.local_addr().unwrap());
    let path = Path {
        loss: args.loss / 100.0,
        delay: Duration::from_millis(args.round_trip_ms) / 2,
        mbit: args.bottleneck_mbit,
        queue: Duration::from_millis(args.queue_ms),
        detour: Duration::from_micros(args.detour_us),
        is_apart: false,
    };
    let is_plain =
        path.loss == 0.0 && path.delay.is_zero() && path.mbit == 0.0 && path.detour.is_zero();
    let relay = (!is_plain).then(|| Relay::start(bound, path, |_| {}));
    let listed = relay.as_ref().map_or(bound, |it| it.addresses);
    let nowhere = (2..args.members)
        .map(|it| SocketAddr::from((Ipv4Addr::from_bits(0x7f4d_0000 + it), bound[0].port())));
    let keys = Vec::from_iter((0..args.members).map(|_| generate_key()));
    let entries = keys.iter().zip(listed.into_iter().chain(nowhere));
    let entries = entries.map(|(key, address)| Validator {
        link_mbit: args.link_mbit,
        ..Validator::new(key.public(), 1, address)
    });
    let mut file = ValidatorFile::new(ClusterId([9; 32]), 0, entries.collect());
    (file.schedule, file.leaders) = (ScheduleKind::Consensus, vec![keys[0].public()]);
    let nodes = [0, 1].map(|index| {
        let mut config =
            Config::without_ledger(Cluster::new(file.clone()).unwrap(), keys[index].clone());
        config.bind = Some(bound[index]);
        Transport::start(config).unwrap()
    });
    (nodes, relay)
}

async fn time_votes([from, to]: [Transport; 2], delays: Delays) {
    let (began, mut votes) = (Instant::now(), to.votes(Topic(0)).await.unwrap());
    tokio::spawn(async move {
        while let Ok(vote) = votes.next().await {
            let sent = Duration::from_nanos(u64::from_le_bytes(vote.bytes[..].try_into().unwrap()));
            delays.note(began.elapsed() - sent);
        }
    });
    loop {
        let stamp = (began.elapsed().as_nanos() as u64).to_le_bytes().to_vec();
        let _ = from.send_vote(to.key(), Topic(0), stamp).await;
        sleep(Duration::from_millis(20)).await;
    }
}

async fn time_blocks([from, to]: [Transport; 2], len: usize, delays: Delays) {
    let (block, mut deliveries) = (Bytes::from(vec![1; len]), to.deliveries().await.unwrap());
    from.allow_signing_from(Slot(0)).await.unwrap();
    for slot in (0..).map(Slot) {
        tokio::try_join!(from.open_slot(slot, from.key()), to.open_slot(slot, from.key())).unwrap();
        let began = Instant::now();
        if from.broadcast(slot, None, block.clone()).await.is_ok() {
            let _ = timeout(Duration::from_secs(2), deliveries.next()).await;
            delays.note(began.elapsed());
        }
        sleep(Duration::from_millis(40)).await;
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args = Args::parse();
    let (nodes, _relay) = start(&args);
    let [from, to] = nodes.each_ref().map(|node| {
        match args.controller {
            Controller::Yielding => Messenger::of(node),
            Controller::Bbr => Messenger::with_controller(node, Arc::new(BbrConfig::default())),
            Controller::Cubic => Messenger::with_controller(node, Arc::new(CubicConfig::default())),
            Controller::NewReno => {
                Messenger::with_controller(node, Arc::new(NewRenoConfig::default()))
            }
        }
        .unwrap()
    });
    let message =
        Bytes::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(args.message_bytes));
    let (mut listener, expected) = (to.listen(Topic(0)).unwrap(), message.clone());
    std::thread::spawn(move || {
        while let Ok(it) = kestrel_node::block_on(listener.next()) {
            assert!(it.bytes == expected, "a message was changed");
        }
    });
    let (votes, blocks) = (Delays::default(), Delays::default());
    tokio::spawn(time_votes(nodes.clone(), votes.clone()));
    if args.members == 2 {
        tokio::spawn(time_blocks(nodes.clone(), args.block_bytes, blocks.clone()));
    }
    sleep(Duration::from_secs(2)).await;
    let (_, _, cpu) = (votes.take(), blocks.take(), cpu_time());
    sleep(Duration::from_secs(args.quiet_s)).await;
    let idle_cores = (cpu_time() - cpu).as_secs_f64() / args.quiet_s.max(1) as f64;
    println!("quiet: votes {}; blocks {}", votes.take(), blocks.take());

    let (began, cpu) = (Instant::now(), cpu_time());
    let sends = (0..args.megabytes * 1_000_000 / message.len())
        .map(|_| from.send(nodes[1].key(), Topic(0), message.clone()));
    let sends = stream::iter(sends).buffer_unordered(args.together).map(Result::unwrap);
    let sent = sends.take_until(sleep(Duration::from_secs(args.limit_s))).count().await;
    let (seconds, megabytes) = (began.elapsed().as_secs_f64(), (sent * message.len()) as f64 / 1e6);
    let cpu = (cpu_time() - cpu).as_secs_f64() - idle_cores * seconds;
    println!("busy:  votes {}; blocks {}", votes.take(), blocks.take());
    println!(
        "{megabytes:.1} MB in {seconds:.2} s: {:.2} MB/s, and {:.1} ms of CPU for each MB at both ends and any relay",
        megabytes / seconds,
        cpu * 1e3 / megabytes
    );
}
