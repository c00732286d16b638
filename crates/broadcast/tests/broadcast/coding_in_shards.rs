//! A leader whose sets are coded by its shards, and come back late and in any order.

use kestrel_protocol::{Counter, Delivery, Remote, ValidatorFile, Width};
use kestrel_shred::{CodingRule, Slot};

use crate::net::{Net, bytes, file, id_of, seed};

const SLOT: Slot = Slot(5);

/// Node 0 leads every slot. The test runs its shards, and lets them do nothing but code.
struct Leader {
    net: Net,
    shards: Vec<Remote>,
}

impl Leader {
    /// It is one slot early, so it signs nothing yet.
    fn new() -> Self {
        let file = ValidatorFile { max_block_bytes: 10_000_000, ..file([1, 0, 0]) };
        let mut net = Net::with_shards(file, None);
        net.run_to_slot(SLOT.0 - 1);
        let shards = net.with(0, |node, _| node.split(Width::new(4).unwrap(), false));
        Self { net, shards }
    }

    fn begin(&mut self, block: &[u8], chunk_len: usize) {
        self.net.with(0, |node, now| node.begin_block(now, SLOT, None)).unwrap();
        for chunk in block.chunks(chunk_len) {
            let chunk = chunk.to_vec().into();
            self.net.with(0, |node, now| node.append_block(now, SLOT, chunk)).unwrap();
        }
    }

    /// The sets that have been handed out since the last call, each with its shard.
    fn handed_out(&mut self) -> Vec<(usize, Delivery)> {
        let mut all = Vec::new();
        self.net.with(0, |node, _| {
            node.take_deliveries(|nth, some| all.extend(some.into_iter().map(|it| (nth, it))))
        });
        all.retain(|(_, it)| matches!(it, Delivery::Code(..)));
        all
    }

    fn code(&mut self, (nth, set): (usize, Delivery)) {
        self.shards[nth].take(self.net.now, set);
        let reports = self.shards[nth].tick(self.net.now).unwrap();
        assert!(reports.is_urgent());
        self.net.with(0, |node, now| node.hear(now, reports));
    }

    /// Returns `sets`, and then each later one, in random orders. Everyone must get `block` without repair.
    fn finish(&mut self, mut sets: Vec<(usize, Delivery)>, block: &[u8]) {
        let mut rng = fastrand::Rng::with_seed(seed());
        for _ in 0..1500 {
            sets.extend(self.handed_out());
            rng.shuffle(&mut sets);
            sets.drain(..).for_each(|set| self.code(set));
            self.net.run(1);
        }
        let id = id_of(&self.net.shred(SLOT.0, None, block));
        let has_it = self.net.nodes.iter().all(|node| node.completed(id) == Some(false));
        assert!(has_it, "{} bytes", block.len());
    }
}

#[test]
fn a_block_is_the_same_in_whatever_order_its_sets_are_coded_and_few_are_coded_ahead() {
    let set_bytes = CodingRule::default().set_bytes();
    for chunk_len in [100_000, 300_000, usize::MAX] {
        for (len, ahead) in [(2 * set_bytes, 2), (70 * set_bytes + 5, 64)] {
            let (mut leader, block) = (Leader::new(), bytes(len, 1));
            leader.begin(&block, chunk_len);
            leader.net.with(0, |node, now| node.finish_block(now, SLOT)).unwrap();
            leader.net.run_to_slot(SLOT.0);
            leader.net.run(20);
            let (sets, signed) =
                (leader.handed_out(), leader.net.nodes[0].count(Counter::SignatureRequests));
            assert_eq!((sets.len(), signed), (ahead, 0));
            leader.finish(sets, &block);
        }
    }
}

#[test]
fn a_block_of_less_than_a_set_waits_for_no_shard() {
    let (mut leader, block) = (Leader::new(), bytes(2000, 1));
    leader.begin(&block, usize::MAX);
    leader.net.with(0, |node, now| node.finish_block(now, SLOT)).unwrap();
    assert!(leader.handed_out().is_empty());
    leader.finish(Vec::new(), &block);
}

#[test]
fn the_late_sets_of_an_aborted_block_do_not_get_into_the_next_one_of_its_slot() {
    let (mut leader, block) = (Leader::new(), bytes(300_000, 2));
    leader.begin(&bytes(300_000, 1), 100_000);
    let late = leader.handed_out();
    assert_eq!(late.len(), 2, "the third set may still grow");
    leader.net.with(0, |node, _| node.abort_block(SLOT));
    leader.begin(&block, 100_000);
    leader.net.with(0, |node, now| node.finish_block(now, SLOT)).unwrap();
    late.into_iter().for_each(|set| leader.code(set));
    leader.finish(Vec::new(), &block);
}
