//! The measured process: Agave's receive, verify, relay and store stages, and nothing else.
//!
//! The receiver, the verifier and the relay are Agave's own threads. The filter and the store are
//! called from two threads here, since `solana-core` keeps its own private, and joins them to
//! repair. Queues and batches have the validator's sizes.
//!
//! It talks with the generator in lines of JSON. Told the work and the addresses, it answers with
//! its own. Then, for each range of slots that it is told of, it says that it is ready, is told
//! that they have been sent, and answers with an [`Outcome`].

use std::borrow::Cow;
use std::io::{stdin, stdout};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use crossbeam_channel::{Receiver, unbounded};
use peer_work::{Work, charge};
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use solana_gossip::cluster_info::DEFAULT_NUM_TVU_RETRANSMIT_SOCKETS;
use solana_ledger::blockstore::{Blockstore, BlockstoreInsertionMetrics};
use solana_ledger::blockstore_meta::BlockLocation;
use solana_ledger::leader_schedule_cache::LeaderScheduleCache;
use solana_ledger::shred::filter::{ShredFilterContext, ShredRecoveryContext};
use solana_ledger::shred::{Payload, ReedSolomonCache, Shred};
use solana_perf::packet::{PacketBatch, PacketBatchRecycler};
use solana_runtime::bank::Bank;
use solana_runtime::bank_forks::BankForks;
use solana_streamer::evicting_sender::EvictingSender;
use solana_streamer::streamer::{self, ChannelSend, StreamerReceiveStats};
use solana_turbine::retransmit_stage::RetransmitStage;
use solana_turbine::sigverify_shreds::spawn_shred_sigverify;

use crate::cast::{Cast, SHRED_VERSION};
use crate::{hear, leader, say};

const FETCH_QUEUE: usize = 64 * 1024;
const RELAY_QUEUE: usize = 16 * 1024;
const COALESCE: Duration = Duration::from_millis(5);

/// What Agave's guide asks of the kernel, which grants no more than `net.core.rmem_max`.
const SOCKET_BUFFER: usize = 128 << 20;

/// The process has caught up once it spends less than `IDLE_MS` in a `PAUSE`.
const PAUSE: Duration = Duration::from_millis(300);
const IDLE_MS: f64 = 10.0;

/// The sizes of the thread pools. Idle workers spin, so smaller pools cost less.
pub struct Pools {
    verify: NonZeroUsize,
    relay: NonZeroUsize,
}

impl FromStr for Pools {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let half_the_cores = (thread::available_parallelism()?.get() / 2).max(1);
        let (verify, relay) = match name {
            "default" => (half_the_cores, DEFAULT_NUM_TVU_RETRANSMIT_SOCKETS.get()),
            "lean" => (1, 6),
            _ => bail!("the pools are `default` or `lean`, not `{name}`"),
        };
        Ok(Self { verify: verify.try_into()?, relay: relay.try_into()? })
    }
}

/// What came of a range of slots.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    /// For all of them together, up to the end of any backlog.
    pub cpu_ms: f64,
    pub failed_blocks: usize,
}

/// Runs until the generator goes, with a store in `folder`.
pub fn run(folder: &Path, pools: Pools) -> Result<()> {
    let (work, addresses): (Work, Vec<SocketAddr>) = hear(stdin().lock())?;
    let store = Arc::new(Blockstore::open(folder)?);
    say(stdout(), start(&Cast::new(&work), &addresses, pools, store.clone())?)?;
    while let Ok(slots) = hear::<Range<u64>>(stdin().lock()) {
        let mut cpu_ms = 0.0;
        charge(&mut cpu_ms, || {
            say(stdout(), ())?;
            hear::<()>(stdin().lock()).map(|()| catch_up())
        })?;
        let failed_blocks = slots.filter(|&slot| !leader::holds(&store, slot)).count();
        say(stdout(), Outcome { cpu_ms, failed_blocks })?;
    }
    Ok(())
}

fn catch_up() {
    let mut spent = IDLE_MS;
    while spent >= IDLE_MS {
        spent = 0.0;
        charge(&mut spent, || thread::sleep(PAUSE));
    }
}

/// Starts all the threads, and gives the address on which they listen.
fn start(
    cast: &Cast,
    addresses: &[SocketAddr],
    pools: Pools,
    store: Arc<Blockstore>,
) -> Result<SocketAddr> {
    let forks = BankForks::new_rw_arc(cast.bank());
    let bank = forks.read().expect("no other thread has it yet").root_bank();
    let (gossip, schedule) = (Arc::new(cast.gossip(addresses)?), Arc::new(cast.schedule(&bank)));
    let bind = |_| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0));
    let relay_sockets = (0..pools.relay.get()).map(bind).collect::<Result<Vec<_>, _>>()?;

    let (address, fetched) = fetch(bank.clone())?;
    let (to_relay, relay_queue) = EvictingSender::new_bounded(RELAY_QUEUE);
    let (to_store, store_queue) = unbounded();
    let (to_consensus, events) = unbounded();
    spawn_shred_sigverify(
        gossip.clone(),
        forks.clone(),
        schedule.clone(),
        fetched,
        to_relay.clone(),
        to_store,
        Arc::new(|_| None),
        pools.verify,
    );
    RetransmitStage::new(
        forks,
        schedule.clone(),
        gossip,
        Arc::new(relay_sockets),
        relay_queue,
        Arc::default(),
        None,
        None,
        None,
        to_consensus,
    );
    let coders = ReedSolomonCache::default();
    let recovery = ShredRecoveryContext::new(coders, to_relay, bank, SHRED_VERSION);
    thread::spawn(move || insert(&store_queue, &store, &schedule, recovery));
    thread::spawn(move || events.iter().count());
    Ok(address)
}

/// Opens a socket, and gives its address and the packets that come through Agave's filter.
fn fetch(bank: Arc<Bank>) -> Result<(SocketAddr, Receiver<PacketBatch>)> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER)?;
    let address = socket.local_addr()?;
    let (to_filter, received) = EvictingSender::<PacketBatch>::new_bounded(FETCH_QUEUE);
    let (to_verifier, filtered) = EvictingSender::new_bounded(FETCH_QUEUE);
    let (recycle_buffers, is_staked_service) = (true, false);
    streamer::receiver(
        "receive".into(),
        Arc::new(socket),
        Arc::default(),
        to_filter,
        PacketBatchRecycler::new(),
        Arc::new(StreamerReceiveStats::new("receive")),
        Some(COALESCE),
        recycle_buffers,
        is_staked_service,
    );
    thread::spawn(move || {
        let mut filter = ShredFilterContext::new(bank, SHRED_VERSION);
        for mut batch in received {
            for mut packet in batch.iter_mut() {
                let is_unwanted = filter.should_discard_packet(packet.as_ref());
                packet.meta_mut().set_discard(is_unwanted);
            }
            // A full queue drops its oldest batch, and the generator sees what that loses.
            let _ = to_verifier.try_send(batch);
        }
    });
    Ok((address, filtered))
}

/// Stores all that is waiting, again and again. The store rebuilds sets, and has them relayed.
fn insert(
    queue: &Receiver<Vec<(Payload, bool, BlockLocation)>>,
    store: &Blockstore,
    schedule: &LeaderScheduleCache,
    mut recovery: ShredRecoveryContext,
) {
    let mut metrics = BlockstoreInsertionMetrics::default();
    while let Ok(first) = queue.recv() {
        let waiting = first.into_iter().chain(queue.try_iter().flatten());
        let shreds = Vec::from_iter(waiting.filter_map(|(payload, is_repaired, _)| {
            Some((Cow::Owned(Shred::new_from_serialized_shred(payload).ok()?), is_repaired))
        }));
        let (schedule, is_trusted) = (Some(schedule), false);
        store
            .insert_shreds_handle_duplicate(
                shreds,
                schedule,
                is_trusted,
                &mut recovery,
                &drop,
                &mut metrics,
            )
            .expect("the disk has room");
    }
}
