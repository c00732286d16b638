//! The bytes that first waves put on each link, while there is a block in every slot and lane.
//!
//! Rates include IPv4 and UDP headers. Probes, relay maps and statuses come on top. So do
//! repair, pushes, and all but one lap.

use kestrel_protocol::duty::ONE;
use kestrel_protocol::forecast::{Forecast, USABLE_SHARE, lap_for, led_lanes};
use kestrel_protocol::{Cluster, MAX_BLOCK_BYTES, SHRED_ENVELOPE_BYTES};
use kestrel_scenario::link::OVERHEAD_BYTES;
use kestrel_shred::{BareShred, PublicKey, Shred, Slot};
use serde::Serialize;

use crate::sample::{Role, Sample, epoch, mean};

/// No leader waits for a slow link. Partners push what that has dropped, and need half of the second to find out what.
const MOST_SECONDS_BEHIND: f64 = 0.5;

/// What first waves cost.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Traffic {
    /// How many shreds of each full set a first wave sends.
    pub shreds_per_set: usize,
    /// The UDP payload bytes that a node is sent, for each byte of a block.
    pub wire_bytes_per_block_byte: f64,
    /// The largest block whose first wave fits an ordinary validator's link, at this rate.
    pub largest_block_bytes: usize,
    /// Each validator's bandwidth, most stake first.
    pub validators: Vec<Bandwidth>,
}

/// The bandwidth that one validator uses, in Mbit/s.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Bandwidth {
    /// Who it is.
    pub key: PublicKey,
    /// Its stake.
    pub stake: u64,
    /// The link that it has declared; 0 is unlimited.
    pub link_mbit: u32,
    /// To receive.
    pub in_mbit: f64,
    /// To relay, in the mean.
    pub out_mbit: f64,
    /// To relay, in its busiest slots: those whose leader is near it.
    pub peak_out_mbit: f64,
    /// To lead, in one hop if it would choose that, and to relay any other lanes meanwhile. With twice as much, it can send second copies when the network is lossy.
    pub leading_mbit: f64,
    /// To send or receive, beside those, the lap that makes up for the nodes that fail at once.
    pub outage_mbit: f64,
    /// To receive a block in time that leaves its leader at once, at the pace of an ordinary link.
    pub burst_mbit: f64,
    /// Whether its link is below [`Self::needed_mbit`].
    pub too_slow: bool,
}

impl Bandwidth {
    /// The slowest link that carries all of this.
    pub fn needed_mbit(&self) -> f64 {
        (self.in_mbit.max(self.leading_mbit) + self.outage_mbit)
            .max(self.peak_out_mbit)
            .max(self.burst_mbit)
    }
}

/// One copy of each shred of a first wave.
struct Stream {
    /// Its bytes if all shreds are whole, as they go to heads and relays.
    whole: f64,
    /// Its bytes as it goes to a leaf, to which most shreds are bare.
    to_leaf: f64,
}

impl Stream {
    /// Each packet counts for its UDP payload and `overhead`.
    fn new(forecast: &Forecast, overhead: usize) -> Self {
        let mut stream = Self { whole: 0.0, to_leaf: 0.0 };
        let tails = [forecast.tail_shreds, 0];
        for ((sets, per_set), tail) in
            forecast.sets.iter().zip(forecast.first_wave.shreds).zip(tails)
        {
            let [whole, bare] =
                [Shred::len_in_set_of(sets.shape.total()), BareShred::BYTES].map(|bytes| {
                    ((sets.count * per_set + tail) * (bytes + SHRED_ENVELOPE_BYTES + overhead))
                        as f64
                });
            stream.whole += whole;
            stream.to_leaf += sets.whole_share * whole + (1.0 - sets.whole_share) * bare;
        }
        stream
    }

    /// The bytes that the member of this rank is sent.
    fn received_by(&self, forecast: &Forecast, rank: usize) -> f64 {
        let wave = &forecast.first_wave;
        let has_relays = wave.is_behind_relays[rank];
        let as_head = share(wave.head_chance[rank]);
        let as_relay =
            if has_relays { share(wave.relay_chance[rank]) * (1.0 - as_head) } else { 0.0 };
        let copies = |is_twice: bool| if is_twice { 2.0 } else { 1.0 };
        let whole = as_head * copies(wave.twice_to_head) + as_relay * copies(wave.twice_to_relays);
        whole * self.whole + (1.0 - as_head - as_relay) * self.to_leaf
    }
}

fn share(out_of_one: u64) -> f64 {
    out_of_one as f64 / ONE as f64
}

/// The rate of sending this many bytes in every slot.
fn mbit(cluster: &Cluster, bytes: f64) -> f64 {
    8.0 * bytes / cluster.clock().slot_len.as_micros() as f64
}

/// How many times an ordinary validator's link could carry the first wave as its leader sends it.
/// Nobody receives more than that.
fn headroom(cluster: &Cluster, forecast: &Forecast) -> f64 {
    let link = epoch(cluster).common_link_mbit().map_or(f64::INFINITY, f64::from);
    USABLE_SHARE * link / mbit(cluster, Stream::new(forecast, OVERHEAD_BYTES).whole)
}

fn lanes(cluster: &Cluster) -> f64 {
    led_lanes(cluster, Slot(0)) as f64
}

/// Like [`headroom`], for the first waves of all lanes together.
fn headroom_of_lanes(cluster: &Cluster, forecast: &Forecast) -> f64 {
    let link = epoch(cluster).common_link_mbit().map_or(f64::INFINITY, f64::from);
    let carried = forecast.carried_share.map_or(f64::INFINITY, |share| share * link);
    headroom(cluster, forecast)
        .min(carried / mbit(cluster, Stream::new(forecast, OVERHEAD_BYTES).to_leaf))
        / lanes(cluster)
}

pub(crate) fn fits_common_link(cluster: &Cluster, forecast: &Forecast) -> bool {
    headroom_of_lanes(cluster, forecast) >= 1.0
}

/// Whether the leader wants to send second copies, and an ordinary link has room for them.
pub(crate) fn sends_twice_to_heads(cluster: &Cluster, forecast: &Forecast) -> bool {
    forecast.first_wave.twice_to_head && headroom(cluster, forecast) >= 2.0
}

impl Traffic {
    pub(crate) fn new(cluster: &Cluster, samples: &[Sample], down: f64) -> Self {
        // The samples differ in who has the duty, but not in how many shreds are sent.
        let forecast = &samples[0].forecast;
        let block_bytes = forecast.block_bytes as f64;
        let payloads = Stream::new(forecast, 0);
        let wire_bytes = mean(samples, |sample| {
            let live = (0..sample.roles.len()).filter(|&rank| sample.roles[rank] == Role::Honest);
            let received = live.map(|rank| payloads.received_by(&sample.forecast, rank));
            received.sum::<f64>() / sample.receivers().max(1) as f64
        });
        let ranks = 0..epoch(cluster).members().len();
        let largest_block = headroom_of_lanes(cluster, forecast) * block_bytes;
        Self {
            shreds_per_set: forecast.first_wave.shreds[0],
            wire_bytes_per_block_byte: wire_bytes / block_bytes,
            largest_block_bytes: (largest_block as usize).min(MAX_BLOCK_BYTES),
            validators: ranks.map(|rank| bandwidth(cluster, samples, down, rank)).collect(),
        }
    }
}

/// The bytes of the lap that a block needs when this share of the nodes goes `down` while it is sent.
fn outage_bytes(cluster: &Cluster, forecast: &Forecast, down: f64) -> f64 {
    let is_sent = down > 0.0 && cluster.settings().later_waves;
    let bytes = forecast.sets.iter().filter(|_| is_sent).map(|sets| {
        let packet =
            Shred::len_in_set_of(sets.shape.total()) + SHRED_ENVELOPE_BYTES + OVERHEAD_BYTES;
        sets.count * lap_for(sets.shape, down) * packet
    });
    bytes.sum::<usize>() as f64
}

/// The slowest link that carries these `bytes` in time, if they are sent as fast as an ordinary link allows.
fn burst_mbit(cluster: &Cluster, bytes: f64) -> f64 {
    let common = epoch(cluster).common_link_mbit().map_or(f64::INFINITY, f64::from);
    let mbit = 8e-6 * bytes;
    mbit / (mbit / common + MOST_SECONDS_BEHIND)
}

fn bandwidth(cluster: &Cluster, samples: &[Sample], down: f64, rank: usize) -> Bandwidth {
    let member = &epoch(cluster).members()[rank];
    let stream = Stream::new(&samples[0].forecast, OVERHEAD_BYTES);
    let forecasts = samples.iter().filter(|it| it.roles[rank] != Role::Down).map(|it| &it.forecast);
    let received = forecasts.clone().map(|forecast| stream.received_by(forecast, rank));
    let sent = forecasts.clone().map(|it| share(it.first_wave.load[rank]) * stream.to_leaf);
    let direct = forecasts.clone().map(|it| it.direct_bytes[rank]).max().unwrap_or(0);
    let slots = forecasts.count().max(1) as f64;
    let (lanes, mean_sent) = (lanes(cluster), sent.clone().sum::<f64>() / slots);
    let for_other_lanes = (lanes - 1.0) * mean_sent;
    let outage = outage_bytes(cluster, &samples[0].forecast, down);
    let mut bandwidth = Bandwidth {
        key: *cluster.key(member.index),
        stake: member.stake,
        link_mbit: member.link_mbit,
        in_mbit: lanes * mbit(cluster, (received.sum::<f64>() / slots).max(stream.to_leaf)),
        out_mbit: lanes * mbit(cluster, mean_sent),
        peak_out_mbit: mbit(cluster, sent.fold(0.0, f64::max) + for_other_lanes),
        leading_mbit: if member.stake > 0 {
            mbit(cluster, stream.whole.max(direct as f64) + for_other_lanes)
        } else {
            0.0
        },
        outage_mbit: lanes * mbit(cluster, outage),
        burst_mbit: burst_mbit(cluster, lanes * (stream.to_leaf + outage)),
        too_slow: false,
    };
    bandwidth.too_slow =
        member.link_mbit > 0 && f64::from(member.link_mbit) < bandwidth.needed_mbit();
    bandwidth
}
