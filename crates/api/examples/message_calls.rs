//! Times each call for messages and votes through the library, gRPC and the command, between two members on loopback.
//! It then times votes to a follower, and epochs that change the slot time.
//!
//! ```sh
//! cargo build --release && cargo run --release -p kestrel-api --example message_calls -- target/release/kestrel
//! ```
//!
//! Calls are made one after the other. The CPU time is that of both nodes and their clients, but not of the command.

use std::cell::Cell;
use std::net::UdpSocket;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, UNIX_EPOCH};

use kestrel_api::server::{Options, Server};
use kestrel_api::{Address, Client, Target};
use kestrel_messages::{MAX_MESSAGE_BYTES, Messenger};
use kestrel_node::{
    Bytes, Cluster, ClusterId, Config, EpochSpec, MAX_VOTE_BYTES, Node, Slot, Topic, Transport,
    Upstream, Validator, ValidatorFile, block_on, generate_key,
};
use rustix::time::{ClockId, clock_gettime};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// The library listens to the first, and a gRPC client to the second.
const TOPICS: [Topic; 2] = [Topic(1), Topic(2)];

fn start_nodes() -> Result<[Transport; 2]> {
    let keys = [generate_key(), generate_key()];
    let sockets = [UdpSocket::bind("127.0.0.1:0")?, UdpSocket::bind("127.0.0.1:0")?];
    let mut validators = Vec::new();
    for (key, socket) in keys.iter().zip(sockets) {
        let entry = Validator::new(key.public(), 1, socket.local_addr()?);
        validators.push(Validator { link_mbit: 10_000, ..entry });
    }
    let mut file = ValidatorFile::new(ClusterId([9; 32]), 0, validators);
    file.leaders = vec![keys[1].public()];
    let cluster = Cluster::new(file)?;
    let [first, second] =
        keys.map(|key| Transport::start(Config::without_ledger(cluster.clone(), key)));
    Ok([first?, second?])
}

fn on_own_thread(work: impl Future<Output = ()> + Send + 'static) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::spawn(move || runtime.block_on(work));
    Ok(())
}

/// Serves `node` as `kestrel node` does.
async fn serve(node: Transport, socket: &Path) -> Result<Target> {
    let address = Address::Unix(socket.into());
    let (target, (report, bound)) = (Target::new(&address), tokio::sync::oneshot::channel());
    on_own_thread(async move {
        let options = Options { listen: vec![address], ..Options::default() };
        let server = Server::bind(&options).await.expect("the folder is this program's own");
        let _ = report.send(());
        server.serve(node).await
    })?;
    Ok(bound.await.map(|()| target)?)
}

/// Has both listeners answer each question with its own bytes.
async fn echo(node: &Transport, target: Target) -> Result<()> {
    let mut listener = Messenger::of(node)?.listen(TOPICS[0])?;
    std::thread::spawn(move || {
        while let Ok(message) = block_on(listener.next()) {
            message.question.map(|it| it.answer(message.bytes));
        }
    });
    let (report, listens) = tokio::sync::oneshot::channel();
    on_own_thread(async move {
        let client = Client::connect(&target).await.expect("it is served");
        let mut listener = client.listen(TOPICS[1]).await.expect("the topic is free");
        let _ = report.send(());
        while let Ok(message) = listener.next().await {
            if let Some(question) = message.question {
                let _ = client.answer(question, message.bytes).await;
            }
        }
    })?;
    Ok(listens.await?)
}

async fn time(name: &str, len: usize, call: impl AsyncFn() -> Result<()>) -> Result<()> {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    call().await?;
    let (began, cpu_before, mut times) = (Instant::now(), cpu()?, Vec::new());
    while times.len() < 5 || began.elapsed() < Duration::from_secs(1) {
        let began = Instant::now();
        call().await?;
        times.push(began.elapsed().as_secs_f64() * 1e3);
    }
    times.sort_by(f64::total_cmp);
    let cpu = (cpu()? - cpu_before).as_secs_f64() * 1e3 / times.len() as f64;
    let (median, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
    println!("{name:<24} {len:>9} bytes: p50 {median:>7.2}, p99 {p99:>7.2}, CPU {cpu:>7.2} ms");
    Ok(())
}

/// Times votes from their call to their reader, slowly enough for their share. One that takes 100 ms counts as lost.
async fn time_votes(
    name: &str,
    send: impl AsyncFn(Bytes) -> Result<()>,
    mut next: impl AsyncFnMut() -> Result<Bytes>,
) -> Result<()> {
    const COUNT: usize = 300;
    for len in [200, 1392, MAX_VOTE_BYTES] {
        let mut times = Vec::new();
        for _ in 0..COUNT {
            tokio::time::sleep(Duration::from_micros(2000 + len as u64)).await;
            let bytes = Bytes::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(len));
            let began = Instant::now();
            send(bytes.clone()).await?;
            let arrival = async { while next().await.is_ok_and(|it| it != bytes) {} };
            if tokio::time::timeout(Duration::from_millis(100), arrival).await.is_ok() {
                times.push(began.elapsed().as_secs_f64() * 1e3);
            }
        }
        times.sort_by(f64::total_cmp);
        let (median, p99, lost) =
            (times[times.len() / 2], times[times.len() * 99 / 100], COUNT - times.len());
        println!(
            "{name:<24} {len:>9} bytes: p50 {median:>7.2}, p99 {p99:>7.2} ms; {lost} of {COUNT} lost"
        );
    }
    Ok(())
}

/// The slots of the validator file, and of each later epoch. They outlast the program.
const EPOCH_SLOTS: u64 = 100_000;

/// A lone validator and its follower, with their data in `folder`.
fn start_ledger(folder: &Path) -> Result<(ValidatorFile, [Node; 2])> {
    let (key, follower_key) = (generate_key(), generate_key());
    let address = UdpSocket::bind("127.0.0.1:0")?.local_addr()?;
    let entry = Validator { link_mbit: 10_000, ..Validator::new(key.public(), 1, address) };
    let genesis = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let mut file = ValidatorFile::new(ClusterId([9; 32]), genesis, vec![entry]);
    file.last_slot = Some(Slot(EPOCH_SLOTS - 1));
    let cluster = Cluster::new(file.clone())?;
    let mut validator = Config::new(cluster.clone(), key, folder.join("validator"));
    validator.feed.keys.push(follower_key.public());
    let mut follower = Config::new(cluster, follower_key, folder.join("follower"));
    follower.bind = Some("127.0.0.1:0".parse()?);
    follower.upstreams.push(Upstream { key: None, address: address.to_string() });
    let [validator, follower] =
        [validator, follower].map(|it| Node::format(&it).and_then(|()| Node::start(it)));
    Ok((file, [validator?, follower?]))
}

async fn time_followers_and_epochs(folder: &Path) -> Result<()> {
    let (file, [node, follower]) = start_ledger(folder)?;
    let grpc = Client::connect(&serve(node.clone().into(), &folder.join("v")).await?).await?;
    let far = Client::connect(&serve(follower.clone().into(), &folder.join("f")).await?).await?;
    let [own, remote] = TOPICS;
    let _messenger = Messenger::of(&node)?;
    let mut library_votes = Messenger::of(&follower)?.votes_from_upstreams(own)?;
    let mut grpc_votes = far.votes_from_upstreams(remote).await?;
    // The follower has to be admitted, and to ask for the topics.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let send = async |bytes| Ok(node.send_vote_to_all(own, bytes).await?);
    time_votes("to follower, library", send, async || Ok(library_votes.next().await?.bytes))
        .await?;
    let send = async |bytes| Ok(grpc.send_vote_to_all(remote, bytes).await?);
    time_votes("to follower, gRPC", send, async || Ok(grpc_votes.next().await?.bytes)).await?;

    // Each epoch has another slot time than the one before it.
    let first_end = file.genesis_unix_ms + EPOCH_SLOTS * u64::from(file.slot_ms);
    let next = Cell::new((1, first_end));
    for count in [4, 2000] {
        let other =
            |nth: u16| Validator::new(generate_key().public(), 1, ([127, 0, 0, 2], nth).into());
        let validators =
            Vec::from_iter(file.validators.iter().cloned().chain((1..count).map(other)));
        let epoch = || {
            let (nth, start) = next.get();
            let slot_ms = if nth % 2 == 0 { 400 } else { 200 };
            next.set((nth + 1, start + EPOCH_SLOTS * u64::from(slot_ms)));
            let slots = Slot(nth * EPOCH_SLOTS)..=Slot((nth + 1) * EPOCH_SLOTS - 1);
            let spec = EpochSpec::new(slots, validators.clone());
            EpochSpec { slot_ms: Some(slot_ms), start_unix_ms: Some(start), ..spec }
        };
        for way in ["library", "gRPC"] {
            let mut times = Vec::new();
            for spec in std::iter::repeat_with(&epoch).take(9) {
                let began = Instant::now();
                match way {
                    "library" => node.add_epoch(spec).await?,
                    _ => grpc.add_epoch(spec).await?,
                }
                times.push(began.elapsed().as_secs_f64() * 1e3);
            }
            times.sort_by(f64::total_cmp);
            println!(
                "epoch, {way:<17} {count:>7} members: p50 {:>7.2}, most {:>6.2} ms",
                times[4], times[8]
            );
        }
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (folder, [near, far]) = (tempfile::tempdir()?, start_nodes()?);
    let target = serve(near.clone(), &folder.path().join("near")).await?;
    let far_target = serve(far.clone(), &folder.path().join("far")).await?;
    echo(&far, far_target.clone()).await?;
    let (library, grpc, to) = (Messenger::of(&near)?, Client::connect(&target).await?, far.key());
    let [own, remote] = TOPICS;
    let mut votes = far.votes(own).await?;
    let send = async |bytes| Ok(near.send_vote(to, own, bytes).await?);
    time_votes("vote, library", send, async || Ok(votes.next().await?.bytes)).await?;
    let mut votes = Client::connect(&far_target).await?.votes(remote).await?;
    let send = async |bytes| Ok(grpc.send_vote(to, remote, bytes).await?);
    time_votes("vote, gRPC", send, async || Ok(votes.next().await?.bytes)).await?;
    for len in [250, 1 << 20, MAX_MESSAGE_BYTES] {
        let bytes = Bytes::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(len));
        let check = |answer: Bytes| assert!(answer == bytes, "the answer was changed");
        time("send, library", len, async || Ok(library.send(to, own, bytes.clone()).await?))
            .await?;
        time("send, gRPC", len, async || Ok(grpc.send_message(to, remote, bytes.clone()).await?))
            .await?;
        time("ask, library", len, async || {
            Ok(library.ask(to, own, bytes.clone()).await.map(check)?)
        })
        .await?;
        time("ask, gRPC", len, async || {
            Ok(grpc.ask(to, remote, bytes.clone()).await.map(check)?)
        })
        .await?;
        time("to leaders, library", len, async || {
            Ok(library.send_to_leaders(4, own, bytes.clone()).await?.remove(0).1?)
        })
        .await?;
        time("to leaders, gRPC", len, async || {
            Ok(grpc.send_to_leaders(4, remote, bytes.clone()).await?.remove(0).1?)
        })
        .await?;

        let Some(kestrel) = std::env::args_os().nth(1) else { continue };
        let file = folder.path().join("message");
        std::fs::write(&file, &bytes)?;
        for verb in ["send", "ask"] {
            let run = async || {
                let mut command = Command::new(&kestrel);
                command.args([
                    verb,
                    "--api",
                    &target.address,
                    "--topic",
                    "2",
                    "--to",
                    &to.to_string(),
                ]);
                let status = command.arg(&file).stdout(Stdio::null()).status()?;
                status.success().then_some(()).ok_or("the command failed".into())
            };
            time(&format!("{verb}, command"), len, run).await?;
        }
    }
    time_followers_and_epochs(folder.path()).await
}
