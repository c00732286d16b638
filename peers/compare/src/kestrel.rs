//! Kestrel's side. `kestrel bench` has the processes, the shredding and the trees; the other jobs
//! are measured here, as Agave's are. Every result is checked, unmeasured.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use kestrel_protocol::{BlockInfo, Write};
use kestrel_shred::{
    BlockRef, ClusterId, CodedSet, CodingRule, PublicKey, SecretKey, Shred, Shredder, Slot,
    Unhashed, VerifiedShred,
};
use kestrel_store::Store;
use peer_work::{Arrival, BATCH, Relay, Stages, Work, charge};
use serde::Deserialize;

use crate::Side;

const CLUSTER: ClusterId = ClusterId([1; 32]);

/// The part of `kestrel bench --json` that has a counterpart in Agave.
#[derive(Deserialize)]
struct Bench {
    leader_ms: f64,
    tree_ms: f64,
    median: Role,
    top: Role,
}

#[derive(Deserialize)]
struct Role {
    plain: Relay,
}

/// Measures everything, with stores under `dir`.
pub fn measure(program: &Path, dir: &Path, work: &Work) -> Result<Side> {
    let (nodes, slots) = (work.stakes.len().to_string(), work.blocks.to_string());
    let mut command = Command::new(program);
    command.args(["bench", "--json", "--no-rate", "--nodes", &nodes, "--slots", &slots]);
    let output = command.arg("--dir").arg(dir).output().context("cannot start kestrel")?;
    // Its exit code is not needed: the table shows any work that was left undone.
    let Bench { leader_ms, tree_ms, median, top } = serde_json::from_slice(&output.stdout)
        .with_context(|| format!("kestrel bench: {}", String::from_utf8_lossy(&output.stderr)))?;
    let stages = Stages { shred: leader_ms, trees: tree_ms, ..receive(dir, work.blocks)? };
    Ok(Side { stages, median: median.plain, top: top.plain })
}

/// Verifies, rebuilds and stores a chain of blocks, after one that is not measured.
fn receive(dir: &Path, blocks: u64) -> Result<Stages> {
    let (leader, folder) = (SecretKey::from_seed([2; 32]), tempfile::tempdir_in(dir)?);
    Store::format(std::sync::Arc::new(kestrel_store::OsDisk), folder.path(), CLUSTER)?;
    let (mut store, _) = Store::open(folder.path(), CLUSTER)?;
    let (mut measured, mut parent) = (Stages::default(), None);
    for slot in 0..=blocks {
        let sums = if slot == 0 { &mut Stages::default() } else { &mut measured };
        let bytes = peer_work::block(slot);
        let shredder =
            Shredder::new(CLUSTER, leader.clone(), CodingRule::default(), Slot(slot), parent);
        let sets = Vec::from_iter(shredder.sets(&bytes).map(|set| set.shreds().collect()));
        let arrivals = peer_work::arrivals(slot, &sets);
        verify(&arrivals, &leader.public(), &mut sums.verify)?;
        let mut held = vec![Vec::new(); sets.len()];
        arrivals.into_iter().for_each(|arrival| held[arrival.set].push(arrival.shred));
        let sets = held.iter().map(|held| rebuild(held, &mut sums.rebuild));
        let sets = sets.collect::<Result<Vec<_>>>()?;
        let block = charge(&mut sums.store, || write(&mut store, &sets, parent, bytes.len()))?;
        ensure!(store.reader().read_block(block)? == bytes, "slot {slot} read back wrong");
        parent = Some(block);
    }
    Ok(measured.per_block(blocks))
}

/// Checks every arrival's Merkle path, and each set's signature once.
fn verify(arrivals: &[Arrival<VerifiedShred>], leader: &PublicKey, sum: &mut f64) -> Result<()> {
    let mut headers = HashMap::new();
    let mut admit = |shred: Shred| {
        let header = match headers.entry(shred.signed_header().id()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(shred.signed_header().verify_from(CLUSTER, leader).ok()?),
        };
        header.admit(shred)
    };
    for batch in arrivals.chunks(BATCH) {
        // Copied, as Agave's are, so they are in the CPU's cache as if just received.
        let packets = Vec::from_iter(batch.iter().map(|it| it.shred.as_bytes().to_vec()));
        let all_good = charge(sum, || {
            let unhashed = Vec::from_iter(packets.iter().flat_map(|bytes| Unhashed::parse(bytes)));
            let mut good = 0;
            Unhashed::hash_each(&unhashed, |shred| good += usize::from(admit(shred).is_some()));
            good == packets.len()
        });
        ensure!(all_good, "a good shred was refused");
    }
    Ok(())
}

/// Rebuilds a set from the first shreds that suffice. That includes the check of its whole tree.
fn rebuild(held: &[VerifiedShred], sum: &mut f64) -> Result<CodedSet> {
    let header = held[0].header();
    Ok(charge(sum, || CodedSet::rebuild(&header, &held[..header.shape.data()]))?)
}

/// Writes a block set by set, and syncs it.
fn write(
    store: &mut Store,
    sets: &[CodedSet],
    parent: Option<BlockRef>,
    len: usize,
) -> Result<BlockRef> {
    let block = sets.last().and_then(|set| set.header().block()).context("a block has an end")?;
    let ids = sets.iter().map(|set| set.header().id()).collect();
    let info = BlockInfo { block, parent, len: len as u32, signer: sets[0].header().signer };
    let claim = Write::Block(info, ids, None);
    for write in sets.iter().map(|set| Write::Set(set.set())).chain([claim]) {
        store.apply(&[write]).into_iter().collect::<Result<(), _>>()?;
    }
    Ok(block)
}
