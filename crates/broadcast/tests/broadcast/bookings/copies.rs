//! Two running copies of a validator, each with a false floor, under random faults.

use std::collections::BTreeMap;

use kestrel_broadcast::standalone::Event;
use kestrel_link::cluster::ValidatorFile;
use kestrel_shred::{Lanes, Slot};

use super::{by_consensus, on_clock, started};
use crate::net::transports::{AMPLE, Net, key};

const SLOTS: u64 = 150;

/// The copies that have signed each true slot, once for each block.
fn run(file: ValidatorFile, seed: u64) -> BTreeMap<Slot, Vec<usize>> {
    let (lanes, is_on_clock, keepers) =
        (file.lanes, file.schedule.is_clock(), file.validators.len());
    let (mut net, mut rng) = (started(file), fastrand::Rng::with_seed(seed));
    let (copies, mut signed) = ([0, net.add_copy(0)], BTreeMap::<_, Vec<_>>::new());
    net.run(3900);
    net.loss = 0.15;
    for slot in 20..20 + SLOTS {
        match rng.u8(..25) {
            0 | 1 => net.nodes.iter_mut().for_each(|it| it.side = rng.u8(..2)),
            2..5 => net.nodes.iter_mut().for_each(|it| it.side = 0),
            // One copy has all the keepers, which the other has had just before.
            5..9 => {
                [net.nodes[copies[0]].side, net.nodes[copies[1]].side] =
                    [[0, 1], [1, 0]][rng.usize(..2)]
            }
            9 => net.restart(copies[rng.usize(..2)], 0),
            10 | 11 => {
                let keeper = rng.usize(1..keepers);
                net.restart(keeper, keeper);
            }
            _ => {}
        }
        for copy in copies {
            // Under consensus the copies may even be told different lanes.
            let named = lanes.place(Slot(slot), rng.choice(Vec::from_iter(lanes.iter())).unwrap());
            if !is_on_clock {
                net.nodes[copy].core.open_slot(net.now, named, key(0).public()).unwrap();
            }
            for lane in lanes.iter() {
                _ = net.give(copy, lanes.place(Slot(slot), lane).0, &rng.u64(..).to_le_bytes());
            }
        }
        net.run(400);
        for copy in copies {
            for event in net.nodes[copy].events.drain(..) {
                if let Event::Sent(block) = event {
                    signed.entry(lanes.slot_of(block.slot)).or_default().push(copy);
                }
            }
        }
    }
    signed
}

fn files() -> [ValidatorFile; 4] {
    let lanes = Lanes::new(3).unwrap();
    [
        on_clock([1; 4]),
        by_consensus([1; 4]),
        ValidatorFile { lanes, leaders: Vec::new(), ..on_clock([9, 1, 2, 3, 1]) },
        ValidatorFile { lanes, ..by_consensus([9, 1, 2, 3, 1]) },
    ]
}

// Bugs 1280, 1560, 1562 and 1760.
#[test]
fn two_copies_that_book_both_sign_and_never_the_same_slot() {
    for file in files() {
        let signed = Vec::from_iter((0..6).flat_map(|seed| run(file.clone(), seed)));
        assert_eq!(signed.iter().find(|(_, by)| by.len() > 1), None);
        let by_first = signed.iter().filter(|(_, by)| by[0] == 0).count();
        assert!(by_first > 50 && signed.len() - by_first > 50, "{by_first} of {}", signed.len());
    }
}

#[test]
fn the_same_copies_sign_slots_twice_if_they_do_not_book() {
    for mut file in files() {
        file.validators[0].books_slots = false;
        assert!(run(file, 0).values().any(|by| by.len() > 1));
    }
}

// Bug 2706.
#[test]
fn a_keeper_takes_no_request_of_one_copy_for_a_replay_of_the_others() {
    let mut net = Net::new(on_clock([1; 4]), AMPLE);
    let copy = net.add_copy(0);
    net.run(9100);
    net.nodes.iter_mut().for_each(|it| it.bookings.clear());
    net.run(10_000);
    let asked = [0, copy].map(|node| net.requests(node).len());
    let answered: usize = (1..4).map(|keeper| net.nodes[keeper].bookings.len()).sum();
    assert!(asked[0] > 20 && asked[1] > 20, "{asked:?}");
    assert_eq!(answered, asked[0] + asked[1]);
}
