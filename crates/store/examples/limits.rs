//! Measures one store that is given blocks as fast as it takes them, beside a bare log.
//!
//!     cargo run --release -p kestrel-store --example limits -- FOLDER SYNC_MS HISTORY_BLOCKS
//!
//! Every sync takes `SYNC_MS` longer than the disk needs. The last figure is for a start on a history of
//! `HISTORY_BLOCKS` blocks of 100 bytes, which needs a kilobyte of `FOLDER` for each.

use std::error::Error;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, fs, process, thread};

use kestrel_protocol::{BlockInfo, Write};
use kestrel_shred::{
    BlockRef, ClusterId, CodingRule, SecretKey, Set, Shredder, SignedHeader, Slot, Witness,
};
use kestrel_store::{Access, Disk, OsDisk, Store};
use kestrel_testkit::SlowDisk;
use rustix::time::{ClockId, clock_gettime};

const CLUSTER: ClusterId = ClusterId([1; 32]);

/// A node gives its store so many writes at once.
const BATCH: usize = 256;

/// A block is rooted when so many later ones have been written.
const ROOT_LAG: usize = 128;

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

fn main() -> Outcome {
    let (folder, sync_ms, history) = match &Vec::from_iter(env::args())[1..] {
        [folder] => return start(folder.as_ref()),
        [folder, sync_ms, history] => {
            (tempfile::tempdir_in(folder)?, sync_ms.parse()?, history.parse()?)
        }
        _ => return Err("usage: limits FOLDER SYNC_MS HISTORY_BLOCKS".into()),
    };
    let disk = SlowDisk::new(OsDisk, Duration::from_millis(sync_ms));
    let path = |name| folder.path().join(name);

    let mut store = open(&disk, &path("one"))?;
    for (what, batch) in
        [("before signing", vec![Write::Lead(Slot(0))]), ("to complete", chain(1, 250_000))]
    {
        let (syncs, started) = (disk.syncs(), Instant::now());
        store.apply(&batch).into_iter().collect::<Result<(), _>>()?;
        println!("syncs {what}: {}, in {:.1?}", disk.syncs() - syncs, started.elapsed());
    }
    for (blocks, len) in [(4000, 250_000), (125, 8_000_000)] {
        let stored = write(open(&disk, &path("large"))?, chain(blocks, len))?;
        fs::remove_dir_all(path("large"))?;
        let bare = write_bare(&disk, &path("bare"), blocks as usize, len)?;
        fs::remove_file(path("bare"))?;
        // Each has written a gigabyte.
        let [stored, bare] = [stored, bare]
            .map(|it| format!("{:.0} MB/s at {:.2} ns a byte", 1e3 / it.wall, it.cpu));
        println!("blocks of {len} bytes: {stored}; a bare log: {bare}");
    }
    let rate = 4000.0 / write(open(&disk, &path("small"))?, chain(4000, 100))?.wall;
    println!(
        "blocks of 100 bytes a second: {rate:.0}, taking {} bytes each",
        space(&path("small"))? / 4000
    );

    write(open(&SlowDisk::new(OsDisk, Duration::ZERO), &path("long"))?, unsigned_chain(history))?;
    print!(
        "{history} blocks without witnesses take {} bytes each; ",
        space(&path("long"))? / history.max(1)
    );
    // A new process has only the memory that a start needs.
    let started = process::Command::new(env::current_exe()?).arg(path("long")).output()?;
    print!("{}", String::from_utf8([started.stdout, started.stderr].concat())?);
    Ok(())
}

fn start(folder: &Path) -> Outcome {
    let started = Instant::now();
    let _opened = Store::open(folder, CLUSTER)?;
    let status = fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
    println!("a start takes {:.0?} and {}", started.elapsed(), peak.trim());
    Ok(())
}

fn open(disk: &SlowDisk, folder: &Path) -> Outcome<Store> {
    Store::format(Arc::new(disk.clone()), folder, CLUSTER)?;
    Ok(Store::open_on(Arc::new(disk.clone()), folder, CLUSTER)?.0)
}

/// Seconds, by the clock and of the whole process.
struct Took {
    wall: f64,
    cpu: f64,
}

fn timed(work: impl FnOnce() -> Outcome) -> Outcome<Took> {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (started, cpu) = (Instant::now(), cpu_time()?);
    work()?;
    Ok(Took { wall: started.elapsed().as_secs_f64(), cpu: (cpu_time()? - cpu).as_secs_f64() })
}

/// Applies writes as a node does, and returns what this and the upkeep have taken.
fn write(mut store: Store, writes: impl IntoIterator<Item = Write>) -> Outcome<Took> {
    let (mut writes, mut written) = (writes.into_iter(), Vec::new());
    store.write_on_two_threads();
    let ((wake, woken), keeper) = (mpsc::sync_channel(1), store.keeper());
    let upkeep = thread::spawn(move || woken.iter().try_for_each(|()| keeper.step()));
    timed(|| {
        while let batch @ [_, ..] = &Vec::from_iter(writes.by_ref().take(BATCH))[..] {
            store.apply(batch).into_iter().collect::<Result<(), _>>()?;
            store.write_ahead();
            _ = wake.try_send(());
            // A node reuses the memory of large sets, so giving that back to the system is not counted.
            written.extend(
                batch.iter().filter_map(Write::set).filter(|it| it.data().len() > 100).cloned(),
            );
        }
        drop(wake);
        Ok(upkeep.join().expect("the keeper does not panic")?)
    })
}

/// Appends the same bytes to one allocated file, with as many syncs, and no checksum, record or copy.
fn write_bare(disk: &SlowDisk, path: &Path, blocks: usize, len: usize) -> Outcome<Took> {
    let in_batch = BATCH / (chain(1, len).len() + 1);
    let (commits, commit) = (blocks.div_ceil(in_batch), (in_batch * len).next_multiple_of(4096));
    let mut memory = vec![0; commit + 4096];
    fastrand::fill(&mut memory);
    let bytes = &memory[memory.as_ptr().align_offset(4096)..][..commit];
    let file = disk.open(path, Access::Write)?;
    timed(|| {
        file.allocate(0..(commits * commit) as u64)?;
        for offset in (0..commits).map(|number| (number * commit) as u64) {
            file.write_at(bytes, offset).and_then(|()| file.sync())?;
        }
        Ok(())
    })
}

/// The writes of a chain of real blocks, with their witnesses and roots.
fn chain(blocks: u64, len: usize) -> Vec<Write> {
    let (key, mut bytes) = (SecretKey::from_seed([2; 32]), vec![0; len]);
    let (mut writes, mut chain) = (Vec::new(), Vec::<BlockRef>::new());
    for slot in (0..blocks).map(Slot) {
        fastrand::fill(&mut bytes);
        let (parent, mut ids) = (chain.last().copied(), Vec::new());
        for coded in
            Shredder::new(CLUSTER, key.clone(), CodingRule::default(), slot, parent).sets(&bytes)
        {
            let set = coded.set();
            ids.push(set.header().id());
            chain.extend(set.header().block());
            writes.push(Write::Witness(Witness::Shred(coded.shred(0).into())));
            writes.push(Write::Set(set));
        }
        let (block, signer) = (chain[chain.len() - 1], key.public());
        writes.push(Write::Block(BlockInfo { block, parent, len: len as u32, signer }, ids, None));
        writes.extend(chain.iter().nth_back(ROOT_LAG).map(|&block| Write::Root(vec![block])));
    }
    writes
}

/// The writes of a chain whose blocks all bear one signature, since signing millions would take minutes.
fn unsigned_chain(blocks: u64) -> impl Iterator<Item = Write> {
    let key = SecretKey::from_seed([2; 32]);
    let first =
        Shredder::new(CLUSTER, key, CodingRule::default(), Slot(0), None).next_set(&[1; 100]).set();
    let (mut next, mut unrooted) = (**first.header(), Vec::new());
    (0..blocks).flat_map(move |_| {
        let header = SignedHeader::new(next, *first.header().signature());
        (next.slot, next.parent_slot, next.previous) =
            (header.slot.next(), Some(header.slot), header.id());
        let block = header.block().expect("a short set is the last");
        let set = Set::from_storage_unchecked(header, first.data().clone()).expect("it is as long");
        let info = BlockInfo { block, parent: header.parent(), len: 100, signer: header.signer };
        unrooted.push(block);
        let root = (unrooted.len() == 2 * ROOT_LAG).then(|| unrooted.drain(..ROOT_LAG).collect());
        [Write::Set(set), Write::Block(info, vec![header.id()], None)]
            .into_iter()
            .chain(root.map(Write::Root))
    })
}

/// The bytes that a file, or a directory and all below it, take on the disk.
fn space(path: &Path) -> Outcome<u64> {
    let below = fs::read_dir(path).into_iter().flatten().map(|entry| space(&entry?.path()));
    Ok(fs::metadata(path)?.blocks() * 512 + below.sum::<Outcome<u64>>()?)
}
