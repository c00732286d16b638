//! What a transport holds beside its whole blocks.

use kestrel_broadcast::ingest::assembly::Stage;
use kestrel_link::cluster::ValidatorFile;
use kestrel_link::time::ms;
use kestrel_link::wire::packet::Route;
use kestrel_shred::{CodedSet, Shredder, Slot};

use crate::net::transports::{AMPLE, Net, Store, bytes, file, key};

const BLOCK_BYTES: usize = 4_000_000;

/// Node 1 gets all but the last set of a block in each of 20 slots. Returns the most bytes of rebuilt sets that
/// it held, and the first block's sets.
fn leave_unfinished(slot_ms: u32, is_behind: bool) -> (Net, usize, Vec<CodedSet>) {
    let (leaders, max_block_bytes) = (vec![key(0).public()], BLOCK_BYTES);
    let file = ValidatorFile { slot_ms, leaders, max_block_bytes, ..file([1, 1]) };
    let (mut net, mut most) = (Net::new(file, AMPLE), 0);
    let (id, rule) = (net.cluster.id(), net.cluster.settings().coding);
    let sets = |slot| {
        let shredder = Shredder::new(id, key(0), rule, Slot(slot), None);
        Vec::from_iter(shredder.sets(&bytes(BLOCK_BYTES, slot)))
    };
    net.nodes[0].linked = false;
    for slot in 0..20 {
        net.run_to_slot(slot);
        if is_behind {
            net.nodes[1].core.link_mut().note_unread(net.now - ms(200));
        }
        for set in sets(slot).iter().filter(|it| !it.header().last) {
            net.send(1, Route::Push, set);
        }
        let assembly = &net.nodes[1].core.broadcast().ingest.assembly;
        let all = assembly.slots().flat_map(|slot| assembly.sets(slot));
        let rebuilt = all.filter(|it| !matches!(it.stage, Stage::Partial(_)));
        most = most.max(rebuilt.map(|it| it.header.len as usize).sum());
    }
    net.nodes[0].linked = true;
    (net, most, sets(0))
}

// Bug 561.
#[test]
fn unfinished_blocks_keep_within_their_room_and_one_that_was_dropped_can_be_fetched() {
    let (mut net, most, first) = leave_unfinished(800, false);
    assert!(most <= 32_000_000 + BLOCK_BYTES, "{most} bytes");

    let block = first.last().unwrap().header().block().unwrap();
    net.nodes[0].store = Store(first.iter().map(CodedSet::set).collect());
    net.nodes[1].core.fetch(net.now, block).unwrap();
    net.run(5000);
    assert!(net.nodes[1].has_delivered(block, &bytes(BLOCK_BYTES, 0), 1));
}

// Bug 561.
#[test]
fn an_overloaded_node_leaves_half_of_that_room_for_sending() {
    let (_, most, _) = leave_unfinished(200, true);
    assert!(most <= 16_000_000 + BLOCK_BYTES, "{most} bytes");
}
