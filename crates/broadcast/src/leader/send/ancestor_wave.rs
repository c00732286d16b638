//! Sending an ancestor of this node's block to the validators that lack it (L4).
//!
//! A hostile leader can give its block to the next leader alone. Nobody could then vote on the next
//! block until everyone had repaired its parent from that one node. So acknowledgements name the
//! ancestor that their sender lacks, and after its later waves a leader sends the one that most of
//! them name. The wave is charged to the leader's own slot, and uses only spare capacity.

use std::sync::Arc;

use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::wire::packet::Route;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::{CodedSet, SecretKey, Slot};

use super::audience::Audience;
use super::batch::{Run, Wave};
use super::progress::Progress;
use crate::leader::routing;
use crate::policy::MINORITY;
use crate::relay::maps::RelayMaps;

/// How many sets' shreds are mixed on the leader's link.
const MIXED_SETS: usize = 8;

/// The slot of the ancestor that most acknowledgements of `slot` name. Repair serves it well enough
/// unless more than a minority lacks it.
pub(in crate::leader) fn widely_lacked(
    env: &Env,
    slot: Slot,
    progress: &[Progress],
) -> Option<Slot> {
    let (epoch, mut voices) = (env.cluster.epoch(slot), [0.0; Route::OLDEST_ANCESTOR as usize + 1]);
    for (rank, progress) in progress.iter().enumerate() {
        if let Some(age) = progress.ack.as_ref().and_then(|ack| ack.lacking_ancestor) {
            voices[usize::from(age)] += epoch.voice(rank);
        }
    }
    let (voice, age) = voices.into_iter().zip(0..).max_by(|(a, _), (b, _)| f64::total_cmp(a, b))?;
    slot.0.checked_sub(age).filter(|_| voice > MINORITY).map(Slot)
}

/// Queues every shred of the ancestor whose sets are given, last set first. In that order each set is
/// named by one that the receiver already has, even if its leader has signed another version.
pub(in crate::leader) fn plan(
    env: &Env,
    out: &mut Outputs,
    signer: (&SecretKey, &mut RelayMaps),
    slot: Slot,
    audience: &Audience,
    sets: &[Arc<CodedSet>],
) -> Wave {
    out.count(Counter::AncestorWaves);
    let observations = out.peers.observations(env.now, env.cluster.epoch(slot));
    let is_recipient = |rank: usize| match &audience.progress[rank].ack {
        Some(ack) => ack.lacking_ancestor.is_some(),
        None => observations[rank].is_up,
    };
    let map = routing::later_wave_map(&observations, Some(&audience.demoted), is_recipient);
    let mut wave = Wave::through_heads(
        env,
        out,
        signer,
        (slot, RelayMapId::ANCESTOR),
        &map,
        audience.time_per_shred,
    );
    let whole =
        |set: &Arc<CodedSet>| Run { set: set.clone(), first: 0, count: set.header().shape.total() };
    sets.chunks(MIXED_SETS).for_each(|sets| wave.push(sets.iter().map(whole).collect(), false));
    wave
}
