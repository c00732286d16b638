//! Fuzzes one node, with the real protocol and the real store, alone among hostile peers.
//!
//! The input is a list of steps. The peers hold every key except the node's own, so their packets
//! pass the MAC check and their sets pass the signature check. The steps also control the client,
//! the disk and the clock. [`judge`] asserts what must hold whatever they do.

mod judge;
mod peers;
mod rig;
mod stripes;
mod waves;

use std::time::Duration;

use arbitrary::Arbitrary;
use kestrel_protocol::{Counters, EpochSpec, Stepping, Width};

use self::peers::{PeerAction, Peers};
use self::rig::Rig;
use self::stripes::StripeAction;
use crate::cast::{self, Path, STAKES};
use crate::script;

/// One step of an input. Most steps name a slot by its distance from the current slot, and a block
/// by how far back it is in the list of signed blocks.
#[derive(Arbitrary, Debug)]
enum Step {
    Peer(u8, PeerAction),
    /// The next slot's leader, whoever that is, publishes a block of this length on the newest
    /// block.
    Grow(u16),
    /// The peers answer every open request honestly.
    Help,
    Begin {
        slot: i8,
        parent: u8,
    },
    Append {
        slot: i8,
        len: u16,
        fill: u8,
    },
    Finish {
        slot: i8,
    },
    Abort {
        slot: i8,
    },
    SetRoot(u8),
    Fetch(u8),
    AddEpoch {
        slot: i8,
        stakes: [u8; STAKES.len()],
    },
    /// While the disk is slow, writes and queries wait, and so do requests for signatures.
    SlowDisk(bool),
    /// One of the writes that wait is applied, and one of the signatures is given.
    OneWrite,
    FullDisk(bool),
    Damage(u8),
    /// Time passes for this many hundredths of a second, and the node is ticked whenever it asks to
    /// be.
    Wait(u8),
    /// Time passes for this many milliseconds, and the node is not ticked at all.
    Pause(u16),
    Restart {
        empty_disk: bool,
    },
}

/// One step where the cluster uses stripes.
#[derive(Arbitrary, Debug)]
enum StripedStep {
    Common(Step),
    Peer(u8, StripeAction),
}

/// Plays the steps that `input` encodes, where every block is relayed, where blocks may go in one hop, and with several shards.
pub fn protocol(input: &[u8]) {
    protocol_counters(Path::Trees, input);
    protocol_counters(Path::OneHop, input);
    play_steps(Rig::new(Path::Trees, several_shards()), input);
}

/// Plays `input` as [`protocol`] does, on one path. The counters of the node's last process show what it reached.
pub fn protocol_counters(path: Path, input: &[u8]) -> Counters {
    play_steps(Rig::new(path, None), input)
}

/// Orders and reports are under way across any steps that take no time. Some steps that take time change the number of shards.
fn several_shards() -> Option<Stepping> {
    let (delay, swing) = (Duration::from_millis(2), Some(Duration::from_millis(300)));
    Width::new(4).map(|width| Stepping { width, delay, astray: 0.1, swing })
}

fn play_steps(mut rig: Rig, input: &[u8]) -> Counters {
    let mut peers = Peers::default();
    for step in script::<Step>(input, 100) {
        play(step, &mut rig, &mut peers);
        rig.drain();
    }
    rig.node.counters().clone()
}

/// Like [`protocol`], in clusters that use stripes, with one lane and with two.
pub fn stripes(input: &[u8]) {
    stripes_counters(Path::Stripes, input);
    stripes_counters(Path::Lanes, input);
    play_striped_steps(Rig::new(Path::Lanes, several_shards()), input);
}

/// Like [`protocol_counters`], for [`stripes()`].
pub fn stripes_counters(path: Path, input: &[u8]) -> Counters {
    play_striped_steps(Rig::new(path, None), input)
}

fn play_striped_steps(mut rig: Rig, input: &[u8]) -> Counters {
    let mut peers = Peers::default();
    for step in script::<StripedStep>(input, 100) {
        match step {
            StripedStep::Common(step) => play(step, &mut rig, &mut peers),
            StripedStep::Peer(from, action) => action.play(&mut rig, &mut peers, from),
        }
        rig.drain();
    }
    rig.node.counters().clone()
}

fn play(step: Step, rig: &mut Rig, peers: &mut Peers) {
    let (now, node, path) = (rig.now, &mut rig.node, rig.judge.path);
    let near = |offset| path.near(now, offset);
    match step {
        Step::Peer(from, action) => peers.act(rig, from, action),
        Step::Grow(len) => grow(len, rig, peers),
        Step::Help => peers.help(rig),
        Step::Begin { slot, parent } => {
            _ = node.begin_block(now, near(slot), rig.judge.parent(near(slot), parent))
        }
        Step::Append { slot, len, fill } => {
            _ = node.append_block(now, near(slot), vec![fill; usize::from(len % 8192)].into())
        }
        Step::Finish { slot } => _ = node.finish_block(now, near(slot)),
        Step::Abort { slot } => node.abort_block(near(slot)),
        Step::SetRoot(block) => {
            let accepted = rig.judge.block(block).filter(|&root| {
                let mut cut = node.cut();
                cut[usize::from(path.lanes().lane_of(root.slot).0)] = Some(root);
                node.set_cut(now, &cut).is_ok()
            });
            accepted.into_iter().for_each(|root| rig.judge.named_root(root));
        }
        Step::Fetch(block) => {
            if let Some(block) = rig.judge.block(block) {
                rig.judge.fetched(block);
                node.fetch(now, block);
            }
        }
        Step::AddEpoch { slot, stakes } => {
            // This extends the last epoch, or adds the next, unless its end is too early.
            let known = node.cluster().epochs().last().unwrap().spec().clone();
            let last_slot = path.lanes().slot_of(near(slot));
            let spec = match slot % 2 {
                0 => EpochSpec { last_slot, ..known },
                _ => cast::epoch(path, known.last_slot.next()..=last_slot, stakes.map(u64::from)),
            };
            _ = node.add_epoch(now, spec);
        }
        Step::SlowDisk(slow) => rig.slow_disk = slow,
        Step::OneWrite => {
            rig.write(1);
            rig.sign(1);
        }
        Step::FullDisk(full) => rig.folder.set_full(full),
        Step::Damage(block) => _ = rig.judge.block(block).map(|block| rig.damage(block)),
        Step::Wait(hundredths) => rig.run_until(now + ms(10 * u64::from(hundredths))),
        Step::Pause(millis) => rig.now = now + ms(millis.into()),
        Step::Restart { empty_disk } => rig.restart(empty_disk),
    }
}

/// Extends each lane's chain by one valid block. Random steps alone would seldom build a chain.
fn grow(len: u16, rig: &mut Rig, peers: &mut Peers) {
    let path = rig.judge.path;
    let clock = path.cluster().clock();
    rig.run_until(clock.start(clock.next_after(rig.now)));
    let (now, parent, fill) = (rig.now, 0, 0);
    let steps = (0..path.lanes().count() as i8).flat_map(|slot| {
        if path.node_leads(path.near(now, slot)) {
            vec![
                Step::Begin { slot, parent },
                Step::Append { slot, len, fill },
                Step::Finish { slot },
            ]
        } else {
            vec![Step::Peer(0, PeerAction::Sign { slot, parent, len, fill, send: true })]
        }
    });
    for step in steps.chain([Step::Wait(1)]) {
        play(step, rig, peers);
        rig.drain();
    }
}

/// The positions of the bits that are set in `byte`.
fn bits(byte: u8) -> impl Iterator<Item = u8> {
    (0..8).filter(move |bit| byte >> bit & 1 == 1)
}

fn ms(millis: u64) -> std::time::Duration {
    std::time::Duration::from_millis(millis)
}
