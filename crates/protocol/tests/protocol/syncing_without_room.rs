//! An engine that syncs opens no slots. Its node must catch up all the same, on a disk with a limit too (D8).

use kestrel_protocol::{ScheduleKind, ValidatorFile};
use kestrel_shred::BlockRef;

use crate::consensus_slots::{launch, open_at, publish};
use crate::net::*;

const BEHIND: usize = 3;
const BLOCK_LEN: usize = 20_000;
const BLOCK_BYTES: u64 = BLOCK_OVERHEAD_BYTES + BLOCK_LEN as u64;
const LIMIT_BLOCKS: u64 = 24;

/// Four validators within 1 ms of each other, of which one has missed 200 blocks.
struct Syncing {
    net: Net,
    chain: Vec<BlockRef>,
}

impl Syncing {
    fn new() -> Self {
        let schedule = ScheduleKind::Consensus;
        let net =
            launch(ValidatorFile { schedule, max_block_bytes: BLOCK_LEN, ..with_links(4, 1000) });
        let mut it = Self { net, chain: Vec::new() };
        (it.net.distance, it.net.jitter_micros) = (|_, _| 0, 1000);
        it.net.nodes[BEHIND].linked = false;
        for _ in 0..200 {
            it.grow();
            it.net.run(100);
        }
        it.net.run(5000);
        it.net.nodes[BEHIND].linked = true;
        it.net.nodes[BEHIND].limit = Some(ModelLimit::new(LIMIT_BLOCKS * BLOCK_BYTES));
        it
    }

    /// The others make a block, and root its parent.
    fn grow(&mut self) {
        let (slot, parent) = (self.chain.len() as u64 + 1, self.chain.last().copied());
        (0..BEHIND).for_each(|node| open_at(&mut self.net, node, slot, 0));
        self.chain.push(publish(&mut self.net, 0, slot, parent, BLOCK_LEN));
        if let Some(parent) = parent {
            (0..BEHIND).for_each(|node| self.net.set_root(node, parent));
        }
    }

    fn rooted(&self) -> usize {
        self.net.nodes[BEHIND].protocol.root().map_or(0, |root| root.slot.0 as usize)
    }

    /// Runs the `engine` every 10 ms, while the archive is down and the chain makes four blocks in `slot_ms`.
    fn assert_catches_up(mut self, engine: impl Fn(&mut Self)) {
        self.net.limit(BEHIND).fail_archive();
        for tick in 0..6000 {
            if tick % 10 == 0 {
                self.grow();
            }
            engine(&mut self);
            self.net.run(10);
            if self.rooted() + 20 >= self.chain.len() {
                return;
            }
        }
        panic!("the node has not caught up: it lacks {}", self.chain.len() - self.rooted());
    }

    fn name_the_latest(&mut self) {
        self.net.set_root(BEHIND, self.chain[self.chain.len() - 3]);
    }

    fn await_the_next(&mut self) {
        let next = self.chain[self.rooted()];
        self.net.with(BEHIND, |it, now| it.await_block(now, next));
    }
}

#[test]
fn an_engine_that_names_and_awaits_each_height_outruns_a_fast_chain_without_room() {
    Syncing::new().assert_catches_up(|it| {
        it.net.set_root(BEHIND, it.chain[it.rooted()]);
        it.await_the_next();
    });
}

#[test]
fn an_engine_that_names_the_latest_root_and_awaits_the_old_blocks_outruns_a_fast_chain_without_room()
 {
    Syncing::new().assert_catches_up(|it| {
        it.name_the_latest();
        it.await_the_next();
    });
}

// Bug 310.
#[test]
fn an_engine_that_only_names_roots_outruns_a_fast_chain_without_room() {
    Syncing::new().assert_catches_up(Syncing::name_the_latest);
}

#[test]
fn a_client_that_names_old_roots_quickly_does_not_take_the_disk_over_its_limit() {
    let peaks = [200, 2, 1].map(|roots_per_tick| {
        let mut it = Syncing::new();
        let mut unnamed = it.chain.clone().into_iter();
        for tick in 0..1000 {
            // The archive takes a block in 160 ms, which is more than two in `slot_ms`.
            if tick % 4 == 0 {
                it.net.limit(BEHIND).archive(BLOCK_BYTES);
            }
            unnamed.by_ref().take(roots_per_tick).for_each(|root| it.net.set_root(BEHIND, root));
            it.net.run(40);
        }
        assert_eq!(it.rooted(), 200);
        it.net.limit(BEHIND).peak_bytes.div_ceil(BLOCK_BYTES)
    });
    assert!(peaks.iter().all(|&peak| peak <= LIMIT_BLOCKS), "the node held {peaks:?} blocks");
}
