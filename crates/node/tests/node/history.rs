//! A node with a limit on its local blocks, and an archive for the rest.

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Condvar, Mutex};
use std::task::Poll;

use kestrel_node::store::{Archive, WrongArchive};
use kestrel_node::{
    BlockRef, Bytes, EpochSpec, Error, Event, History, HistoryStats, Hook, Node, Slot, Start,
    StartError, Wire,
};
use kestrel_testkit::FrailArchive;

use crate::rig::{Rig, contents, pause, publish, read, run, told};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Health {
    #[default]
    Up,
    Down,
    Hung,
}

#[derive(Debug)]
struct MemoryArchive {
    inner: FrailArchive,
    health: Mutex<Health>,
    changed: Condvar,
}

impl Default for MemoryArchive {
    fn default() -> Self {
        Self { inner: FrailArchive::new(1), health: Mutex::default(), changed: Condvar::new() }
    }
}

impl MemoryArchive {
    fn set(&self, health: Health) {
        *self.health.lock().unwrap() = health;
        self.changed.notify_all();
    }

    fn reach(&self) -> io::Result<()> {
        let health = self.changed.wait_while(self.health.lock().unwrap(), |it| *it == Health::Hung);
        if *health.unwrap() == Health::Up { Ok(()) } else { Err(io::Error::other("it is down")) }
    }
}

impl Archive for MemoryArchive {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        self.reach().and_then(|()| self.inner.put(name, object))
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.reach().and_then(|()| self.inner.get(name, range))
    }
}

const LEN: usize = 300_000;

/// Starts a node whose limit has room for one block.
fn start(rig: &Rig, index: usize, archive: &Arc<MemoryArchive>) -> Node {
    let mut config = rig.config(index);
    config.history = Some(History { archive: archive.clone(), local_limit_bytes: 400_000 });
    // A block that has just moved would be read from memory.
    config.cache_bytes = 0;
    Node::start(config).unwrap()
}

/// Publishes a block on the end of `chain`, and roots it at every node.
async fn grow(nodes: &[Node], chain: &mut Vec<BlockRef>, len: usize) -> Result<(), Error> {
    let block =
        publish(&nodes[0], chain.last().copied(), &contents(len, chain.len() as u8)).await?;
    chain.push(block);
    for node in nodes {
        node.set_root(block).await?;
        told(node, Event::Rooted(block)).await?;
    }
    Ok(())
}

/// The size of the files in `dir`, without the blank pages at their ends. Any of them may be removed meanwhile.
fn written_bytes(dir: &std::path::Path) -> u64 {
    let mut files = Vec::from_iter(std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()));
    // The newest is read first, so that bytes which come and bytes which go meanwhile do not add up.
    files.sort();
    let pages = files.iter().rev().flat_map(std::fs::read).map(|bytes| {
        // The reading of a file that is cut meanwhile can end within a page.
        bytes.chunks(4096).rev().skip_while(|&page| [0; 4096].starts_with(page)).count() as u64
    });
    pages.sum::<u64>() * 4096
}

async fn wait_for(node: &Node, holds: impl Fn(HistoryStats) -> bool) -> Result<(), Error> {
    while !holds(node.stats().await?.history) {
        pause().await;
    }
    Ok(())
}

#[test]
fn archived_blocks_are_read_by_clients_and_served_to_a_peer_with_an_empty_disk() {
    run(async {
        let (mut rig, archive) = (Rig::new(2), Arc::default());
        rig.file.validators[1].stake = 0;
        let (nodes, mut chain) = ([start(&rig, 0, &archive)], Vec::new());
        for _ in 0..4 {
            grow(&nodes, &mut chain, LEN).await?;
        }
        wait_for(&nodes[0], |history| history.archive.moved_blocks == 3).await?;
        let newcomer = rig.start(1);
        newcomer.set_root(chain[3]).await?;
        newcomer.ready().await?;
        told(&newcomer, Event::Connected(chain[3])).await?;
        for (&block, seed) in chain.iter().zip(0..) {
            assert!(read(&nodes[0], block).await? == contents(LEN, seed));
            assert!(read(&newcomer, block).await? == contents(LEN, seed));
        }
        nodes[0].shutdown().await;
        let without_archive = Node::start(rig.config(0)).err();
        assert!(matches!(without_archive, Some(StartError::NoArchive(it)) if it > Slot(0)));
        Ok(())
    });
}

#[test]
fn while_the_archive_hangs_or_is_down_a_node_goes_over_its_limit_and_keeps_up() {
    run(async {
        let (rig, archive) = (Rig::new(1), Arc::default());
        let (nodes, mut chain) = ([start(&rig, 0, &archive)], Vec::new());
        let node = &nodes[0];
        for _ in 0..2 {
            grow(&nodes, &mut chain, LEN).await?;
        }
        wait_for(node, |history| history.archive.moved_blocks == 1).await?;

        archive.set(Health::Hung);
        let (reader, oldest) = (node.clone(), chain[0]);
        let waiting = tokio::spawn(async move { read(&reader, oldest).await });
        for _ in 0..3 {
            grow(&nodes, &mut chain, LEN).await?;
        }
        wait_for(node, |history| history.is_over_limit()).await?;
        assert!(read(node, chain[1]).await? == contents(LEN, 1));

        archive.set(Health::Down);
        assert!(matches!(waiting.await.unwrap(), Err(Error::ArchiveDown(_))));
        wait_for(node, |history| history.archive_fault).await?;

        archive.set(Health::Up);
        wait_for(node, |history| !history.is_over_limit() && !history.archive_fault).await?;
        assert!(read(node, oldest).await? == contents(LEN, 0));

        archive.set(Health::Hung);
        grow(&nodes, &mut chain, LEN).await?;
        wait_for(node, |history| history.is_over_limit()).await?;
        node.shutdown().await;
        Ok(())
    });
}

#[test]
fn a_block_that_is_damaged_in_the_archive_is_fetched_from_a_peer_and_archived_again() {
    run(async {
        let (rig, archive) = (Rig::new(2), Arc::<MemoryArchive>::default());
        let (nodes, mut chain) = ([rig.start(0), start(&rig, 1, &archive)], Vec::new());
        for _ in 0..2 {
            grow(&nodes, &mut chain, LEN).await?;
        }
        // Under so small a limit the root may move too.
        wait_for(&nodes[1], |history| history.archive.moved_blocks >= 1).await?;
        archive.inner.shelf().objects.values_mut().for_each(|object| object.truncate(1000));
        assert_eq!(read(&nodes[1], chain[0]).await, Err(Error::Damaged(chain[0])));
        while read(&nodes[1], chain[0]).await.is_err() {
            pause().await;
        }
        // The block before the root stays if it ends in the segment in which the root begins.
        for _ in 0..3 {
            grow(&nodes, &mut chain, LEN).await?;
        }
        // The mended copy lies before the third block. Each mended copy counts as another block.
        let has_moved = |it: HistoryStats| it.archived_before > chain[2].slot;
        wait_for(&nodes[1], |it| has_moved(it) && it.archive.moved_blocks >= 4).await?;
        assert!(read(&nodes[1], chain[0]).await? == contents(LEN, 0));
        Ok(())
    });
}

#[test]
fn filling_in_waits_for_the_archive_and_does_not_pile_up_on_the_disk() {
    // Each block fills a segment. A chain that fitted in the last segment would neither have to wait nor to move.
    const LEN: usize = 40_000;
    run(async {
        let (mut rig, archive) = (Rig::new(2), Arc::<MemoryArchive>::default());
        rig.file.validators[1].stake = 0;
        let (nodes, mut chain) = ([rig.start(0)], Vec::new());
        for _ in 0..14 {
            grow(&nodes, &mut chain, LEN).await?;
        }
        archive.set(Health::Down);
        let mut config = rig.config(1);
        config.history = Some(History { archive: archive.clone(), local_limit_bytes: 0 });
        config.start = Some(Start { block: chain[13], epoch: None, fill_from: Some(Slot(0)) });
        let joiner = Node::start(config).unwrap();
        told(&joiner, Event::Rooted(chain[13])).await?;
        let errors = joiner.stats().await?.history.archive.errors;
        wait_for(&joiner, |history| history.archive.errors >= errors + 4).await?;
        assert!(joiner.status().await?.start >= Some(chain[12]), "it went on filling in");

        archive.set(Health::Up);
        while joiner.status().await?.start.is_some() {
            pause().await;
        }
        wait_for(&joiner, |history| history.archive.moved_blocks >= 10).await?;
        assert!(read(&joiner, chain[0]).await? == contents(LEN, 0));
        Ok(())
    });
}

#[test]
fn a_block_that_moves_while_it_is_being_read_is_read_to_its_end() {
    run(async {
        let (rig, archive) = (Rig::new(1), Arc::default());
        let (nodes, mut chain) = ([start(&rig, 0, &archive)], Vec::new());
        grow(&nodes, &mut chain, 3_500_000).await?;
        let mut reader = nodes[0].block(chain[0].slot, None).await?;
        let first = reader.next().await?.unwrap();
        grow(&nodes, &mut chain, 10).await?;
        wait_for(&nodes[0], |history| history.archive.moved_blocks == 1).await?;
        assert!([first.to_vec(), reader.read_to_end().await?].concat() == contents(3_500_000, 0));
        Ok(())
    });
}

#[test]
fn a_node_refuses_an_archive_that_is_not_mounted_keeps_its_blocks_and_calls_none_lost() {
    run(async {
        let (rig, archive) = (Rig::new(1), Arc::<MemoryArchive>::default());
        let mounted = std::mem::take(&mut archive.inner.shelf().objects);
        let (nodes, mut chain) = ([start(&rig, 0, &archive)], Vec::new());
        let (node, refusal) = (&nodes[0], Some(WrongArchive::NoIdentity));
        wait_for(node, |history| history.archive_fault && history.wrong_archive == refusal).await?;

        archive.inner.shelf().objects = mounted;
        for _ in 0..2 {
            grow(&nodes, &mut chain, LEN).await?;
        }
        wait_for(node, |history| history.archive.moved_blocks == 1).await?;
        let mounted = std::mem::take(&mut archive.inner.shelf().objects);
        grow(&nodes, &mut chain, LEN).await?;
        wait_for(node, |history| history.is_over_limit() && history.wrong_archive == refusal)
            .await?;
        assert!(matches!(read(node, chain[0]).await, Err(Error::ArchiveDown(_))));
        assert!(read(node, chain[1]).await? == contents(LEN, 1));
        assert!(archive.inner.shelf().objects.is_empty());

        archive.inner.shelf().objects = mounted;
        wait_for(node, |history| !history.is_over_limit() && !history.archive_fault).await?;
        assert!(read(node, chain[0]).await? == contents(LEN, 0));
        assert_eq!(node.stats().await?.disk.damaged_blocks, 0);
        Ok(())
    });
}

/// Lets its node hear nothing until the flag is set.
struct DeafUntil(Arc<AtomicBool>);

impl Hook for DeafUntil {
    fn incoming(&mut self, wire: &mut Wire, datagrams: &[&[u8]]) {
        if self.0.load(SeqCst) {
            wire.deliver(datagrams);
        }
    }
}

#[test]
fn a_node_that_is_further_behind_than_its_disk_holds_catches_up_within_its_limit() {
    run(async {
        let (mut rig, archive) = (Rig::new(2), Arc::<MemoryArchive>::default());
        rig.file.validators[1].stake = 0;
        rig.file.max_block_bytes = LEN;
        let (nodes, mut chain) = ([rig.start(0)], Vec::new());
        // The leader may still send its latest blocks, which a node takes even over its limit.
        for len in [[LEN; 21].as_slice(), &[10; 3]].concat() {
            grow(&nodes, &mut chain, len).await?;
        }
        let (mut config, limit) = (rig.config(1), 8 * LEN as u64);
        config.history = Some(History { archive: archive.clone(), local_limit_bytes: limit });
        archive.set(Health::Down);
        // Until a root is named over them, the blocks of live slots do not wait for room (D8).
        let has_root = Arc::new(AtomicBool::new(false));
        config.hook = Some(Box::new(DeafUntil(has_root.clone())));
        let late = Node::start(config).unwrap();
        let within_limit = || {
            let bytes = written_bytes(&rig.config(1).data_dir.join("segments"));
            assert!(bytes <= limit, "{bytes} bytes are on the disk");
        };
        late.set_root(chain[23]).await?;
        has_root.store(true, SeqCst);
        wait_for(&late, |history| history.local_bytes > limit / 2).await?;
        let errors = late.stats().await?.history.archive.errors;
        wait_for(&late, |history| history.archive.errors > errors + 1).await?;
        within_limit();

        archive.set(Health::Up);
        while late.status().await?.root != Some(chain[23]) {
            within_limit();
            pause().await;
        }
        assert!(read(&late, chain[0]).await? == contents(LEN, 0));
        Ok(())
    });
}

#[test]
fn the_archiver_makes_room_for_the_larger_blocks_of_a_new_epoch() {
    run(async {
        let (mut rig, archive) = (Rig::until(1 << 20, 1), Arc::<MemoryArchive>::default());
        rig.file.max_block_bytes = LEN;
        let (mut config, limit) = (rig.config(0), 20 * LEN as u64);
        config.history = Some(History { archive, local_limit_bytes: limit });
        let (nodes, mut chain) = ([Node::start(config).unwrap()], Vec::new());
        for _ in 0..8 {
            grow(&nodes, &mut chain, LEN).await?;
        }
        assert_eq!(nodes[0].stats().await?.history.archived_before, Slot(0));
        let epoch = rig.epoch(1 << 40, 0);
        let max_block_bytes = Some(4 * LEN);
        nodes[0].add_epoch(EpochSpec { max_block_bytes, ..epoch }).await?;
        wait_for(&nodes[0], |history| history.archived_before > Slot(0)).await?;
        Ok(())
    });
}

#[test]
fn a_hung_archive_holds_up_neither_a_start_nor_other_reads_nor_a_stop() {
    run(async {
        let (rig, archive) = (Rig::new(1), Arc::<MemoryArchive>::default());
        let (nodes, mut chain) = ([start(&rig, 0, &archive)], Vec::new());
        for _ in 0..2 {
            grow(&nodes, &mut chain, LEN).await?;
        }
        wait_for(&nodes[0], |history| history.archive.moved_blocks == 1).await?;
        nodes[0].shutdown().await;

        archive.set(Health::Hung);
        let node = start(&rig, 0, &archive);
        let mut old = Box::pin(read(&node, chain[0]));
        for _ in 0..10 {
            let poll = std::future::poll_fn(|context| Poll::Ready(old.as_mut().poll(context)));
            assert!(poll.await.is_pending());
            assert!(read(&node, chain[1]).await? == contents(LEN, 1));
        }
        drop(old);
        node.shutdown().await;

        archive.set(Health::Up);
        assert!(read(&start(&rig, 0, &archive), chain[0]).await? == contents(LEN, 0));
        Ok(())
    });
}
