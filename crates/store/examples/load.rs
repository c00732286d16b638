//! Measures many stores on one disk, each taking and rooting a block every 400 ms.
//!
//!     cargo run --release -p kestrel-store --example load -- FOLDER STORES BLOCK_BYTES SLOTS

use std::error::Error;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use kestrel_protocol::{BlockInfo, Write};
use kestrel_shred::{ClusterId, CodingRule, SecretKey, Set, Shredder, Slot};
use kestrel_store::{OsDisk, Store};
use rustix::time::{ClockId, clock_gettime};

const CLUSTER: ClusterId = ClusterId([1; 32]);
const SLOT: Duration = Duration::from_millis(400);
/// A block ends at different times on different nodes, within about this long.
const SPREAD: Duration = Duration::from_millis(150);

type Block = (BlockInfo, Vec<Set>);

#[derive(Default)]
struct Times {
    /// From a block's last set to its acknowledgement.
    complete: Vec<Duration>,
    root: Vec<Duration>,
    cpu: Duration,
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, stores, len, slots] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: load FOLDER STORES BLOCK_BYTES SLOTS".into());
    };
    let (stores, blocks): (u32, _) = (stores.parse()?, make_chain(len.parse()?, slots.parse()?));
    let folder = tempfile::tempdir_in(folder)?;
    let open = |index: u32| {
        let path = folder.path().join(index.to_string());
        Store::format(Arc::new(OsDisk), &path, CLUSTER).and_then(|()| Store::open(&path, CLUSTER))
    };
    let stores = (0..stores).map(open).collect::<Result<Vec<_>, _>>()?;

    let (start, count, blocks) = (Instant::now() + SLOT, stores.len() as u32, &blocks);
    let mut all = Times::default();
    thread::scope(|scope| {
        let threads = stores.into_iter().zip(0..).map(|((store, _), index)| {
            scope.spawn(move || run(store, blocks, start + SPREAD * index / count))
        });
        for times in Vec::from_iter(threads).into_iter().map(|thread| thread.join().unwrap()) {
            all.complete.extend(times.complete);
            all.root.extend(times.root);
            all.cpu += times.cpu;
        }
    });
    let cpu = all.cpu / all.complete.len() as u32;
    println!("complete {}, root {}, CPU a block {cpu:.2?}", spread(all.complete), spread(all.root));
    Ok(())
}

fn make_chain(len: usize, slots: u64) -> Vec<Block> {
    let (mut bytes, mut parent) = (vec![0; len], None);
    let block = |slot| {
        fastrand::fill(&mut bytes);
        let key = SecretKey::from_seed([2; 32]);
        let shredder = Shredder::new(CLUSTER, key, CodingRule::default(), Slot(slot), parent);
        let sets = Vec::from_iter(shredder.sets(&bytes).map(|coded| coded.set()));
        let block = sets[sets.len() - 1].header().block().expect("the last set ends the block");
        (
            BlockInfo {
                block,
                parent: parent.replace(block),
                len: len as u32,
                signer: sets[0].header().signer,
            },
            sets,
        )
    };
    (0..slots).map(block).collect()
}

fn run(mut store: Store, blocks: &[Block], start: Instant) -> Times {
    let mut timed = |writes: &[Write]| {
        let start = Instant::now();
        store.apply(writes).into_iter().for_each(|result| result.expect("the disk has room"));
        start.elapsed()
    };
    let mut times = Times::default();
    for ((info, sets), slot) in blocks.iter().zip(0..) {
        let mut due = start;
        for (set, number) in sets.iter().zip(1..) {
            due = start + SLOT * slot + SLOT * number / sets.len() as u32;
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let cpu = cpu_time();
            timed(&[Write::Set(set.clone())]);
            times.cpu += cpu_time() - cpu;
        }
        let cpu = cpu_time();
        timed(&[Write::Block(*info, sets.iter().map(|set| set.header().id()).collect(), None)]);
        times.complete.push(due.elapsed());
        times.root.push(timed(&[Write::Root(vec![info.block])]));
        times.cpu += cpu_time() - cpu;
    }
    times
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn spread(mut times: Vec<Duration>) -> String {
    times.sort();
    format!("p50 {:.1?} p99 {:.1?}", times[times.len() / 2], times[times.len() * 99 / 100])
}
