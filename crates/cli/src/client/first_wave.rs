//! How `kestrel status` and `kestrel watch` print a first wave.

use kestrel_protocol::FirstWaveSummary;
use serde_json::json;

/// The wave's rate and the sizes of its zones.
pub fn as_text(wave: &FirstWaveSummary) -> String {
    let FirstWaveSummary { shreds_per_set, data_shreds_per_set, zone_sizes, .. } = wave;
    let sizes = Vec::from_iter(zone_sizes.iter().map(usize::to_string)).join(" + ");
    let zones = match zone_sizes.len() {
        0 => "nobody".into(),
        1 => format!("one zone of {sizes}"),
        count => format!("{count} zones of {sizes}"),
    };
    format!("{shreds_per_set} shreds for each {data_shreds_per_set} of data, to {zones}")
}

/// This node's part in the wave.
pub fn own_part(wave: &FirstWaveSummary) -> String {
    let duty = if wave.has_duty { "relays" } else { "does not relay" };
    match wave.own_zone.and_then(|zone| wave.zone_sizes.get(zone)) {
        Some(size) => format!("this node is in a zone of {size}, and {duty}"),
        None => "this node led the slot, or was left out".into(),
    }
}

pub fn as_json(wave: &FirstWaveSummary) -> serde_json::Value {
    json!({
        "slot": wave.slot,
        "shreds_per_set": wave.shreds_per_set,
        "data_shreds_per_set": wave.data_shreds_per_set,
        "zone_sizes": wave.zone_sizes,
        "own_zone": wave.own_zone,
        "has_duty": wave.has_duty,
    })
}
