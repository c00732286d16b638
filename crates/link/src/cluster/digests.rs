//! Short digests of what nodes must agree on, by which a node finds out that it was set up otherwise than
//! its peers (D10). They cover the values that decide the coding and the trees, and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_shred::PublicKey;

use crate::cluster::file::ValidatorFile;
use crate::cluster::spec::Validator;

/// The digest of the validator file, apart from its first epoch.
pub(super) fn of_settings(file: &ValidatorFile) -> u64 {
    let (settings, is_clock) = (&file.protocol, file.schedule.is_clock());
    let values = [
        u64::from(!is_clock) | u64::from(settings.uses_stripes(file.lanes)) << 1,
        if is_clock { file.genesis_unix_ms } else { 0 },
        file.slot_ms.into(),
        file.max_block_bytes as u64,
        settings.coding.full().data() as u64,
        settings.coding.full().total() as u64,
        settings.fanout.into(),
        settings.duty_cap(),
        settings.link_cap_percent.into(),
        settings.sets_per_tree.into(),
    ];
    let bytes = [values.map(u64::to_le_bytes).concat(), file.rota().digest_bytes()].concat();
    digest("kestrel turbine v4 settings digest", &bytes)
}

/// The digest of an epoch whose members have these entries, by rank. It leaves out the
/// addresses and transport keys, which shape no tree, and the last slot, since nodes are told of an
/// extension at different times.
pub(super) fn of_epoch(
    max_block_bytes: usize,
    ranked: &[&Validator],
    leaders: &[PublicKey],
    later_fields: &[u8],
) -> u64 {
    let mut bytes = [max_block_bytes, ranked.len()].map(|it| (it as u64).to_le_bytes()).concat();
    for Validator { key, stake, link_mbit, .. } in ranked {
        bytes.extend(key.0);
        bytes.extend(stake.to_le_bytes());
        bytes.extend(link_mbit.to_le_bytes());
    }
    bytes.extend(leaders.iter().flat_map(|key| key.0));
    bytes.extend(bookers(ranked.iter().copied()));
    bytes.extend(later_fields);
    digest("kestrel turbine v4 epoch digest", &bytes)
}

/// The digest of what decides which blocks a validator file allows in its epoch's slots, and of nothing else (I8).
/// It leaves out the last slot, so that a fixed set can be given an end.
pub(super) fn of_leaders(file: &ValidatorFile) -> u64 {
    let values = [file.max_block_bytes, file.schedule.is_clock().into(), file.leaders.len()];
    let mut bytes = values.map(|it| (it as u64).to_le_bytes()).concat();
    bytes.extend(file.leaders.iter().flat_map(|key| key.0));
    // Of several entries of one key, the first with stake counts.
    let drawn = file.validators.iter().rev().filter(|it| it.stake > 0 && file.leaders.is_empty());
    for (key, stake) in BTreeMap::from_iter(drawn.map(|it| (it.key, it.stake))) {
        bytes.extend(key.0);
        // If slots follow consensus, any key with stake may lead.
        bytes.extend(if file.schedule.is_clock() { stake } else { 1 }.to_le_bytes());
    }
    bytes.extend(file.rota().digest_bytes());
    if file.slots_per_leader == 0 {
        bytes.extend(file.validators.iter().filter(|it| it.stake > 0).flat_map(|it| it.key.0));
    }
    bytes.extend(bookers(file.validators.iter()));
    digest("kestrel turbine v4 leaders digest", &bytes)
}

/// What a digest covers of the validators that book their slots. Without any it is nothing, since digests are older than bookings.
fn bookers<'a>(entries: impl Iterator<Item = &'a Validator>) -> Vec<u8> {
    let keys = BTreeSet::from_iter(entries.filter(|it| it.books_slots).map(|it| it.key));
    let mark = (!keys.is_empty()).then_some(b'B');
    keys.into_iter().flat_map(|key| key.0).chain(mark).collect()
}

fn digest(context: &str, bytes: &[u8]) -> u64 {
    u64::from_le_bytes(blake3::derive_key(context, bytes).as_chunks().0[0])
}
