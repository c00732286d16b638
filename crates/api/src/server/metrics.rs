//! A node's statistics as Prometheus metrics. Each scrape takes a new snapshot from the node, so
//! the packet path does no work for Prometheus. `docs/operations.md` says how to read the metrics.

mod topics;

use std::time::Duration;

use kestrel_node::{FeedStatus, Histogram, HistoryStats, LaneStatus, OutcomeStats, Stats, Status};
use kestrel_protocol::{FirstWaveSummary, MemberRow, PeerTable};
use kestrel_shred::BlockRef;
use prometheus::TextEncoder;
use prometheus::proto::{self as model, Metric, MetricFamily, MetricType};

/// Counters with this prefix each count one outcome of a received datagram. They are exported as
/// the single metric `packets_total`, with an `outcome` label.
const OUTCOME: &str = "packet_";

/// Every count that the node keeps: its name, what it means, and its value.
pub(super) fn counts(stats: &Stats) -> impl Iterator<Item = (&'static str, &'static str, u64)> {
    let Stats { network, disk, history: HistoryStats { archive, .. }, .. } = stats;
    let protocol = stats.protocol.iter().map(|(it, count)| (it.name(), it.meaning(), count));
    protocol.chain([
        ("socket_received_packets", "Datagrams read from the socket.", network.packets_received),
        ("socket_received_bytes", "UDP payload bytes received.", network.bytes_received),
        ("socket_sent_packets", "Datagrams that the kernel took to send.", network.packets_sent),
        ("socket_sent_bytes", "UDP payload bytes sent.", network.bytes_sent),
        ("socket_gso_packets", "Datagrams sent with GSO.", network.packets_sent_with_gso),
        ("gso_refusals", "GSO batches that a route took only singly.", network.gso_refusals),
        (
            "socket_drops",
            "Datagrams lost to a full receive buffer; an estimate with GRO.",
            network.socket_drops,
        ),
        (
            "socket_discards",
            "Datagrams dropped with room to spare, as for a wrong checksum.",
            network.socket_discards,
        ),
        ("send_drops", "Datagrams lost to a full send queue or buffer.", network.send_drops),
        ("send_errors", "Datagrams that the kernel refused to send.", network.send_errors),
        ("disk_syncs", "Batches of writes that ended in a sync.", disk.sync_time.count()),
        ("disk_failed_writes", "Writes to the store that failed.", disk.failed_writes),
        ("disk_damaged_blocks", "Times that a held block was found damaged.", disk.damaged_blocks),
        ("disk_scrubbed_bytes", "Stored bytes that the scrub has checked.", disk.scrubbed_bytes),
        ("archive_moved_blocks", "Blocks whose local copy was removed.", archive.moved_blocks),
        ("archive_uploads", "Segments that this node wrote to the archive.", archive.uploads),
        ("archive_reads", "Reads from the archive for clients and peers.", archive.reads),
        ("archive_errors", "Calls to the archive that failed.", archive.errors),
        ("archive_damaged_blocks", "Archived blocks found absent or damaged.", archive.damaged),
        ("clock_steps", "Times that the wall clock has jumped.", stats.clock_steps),
        ("subscribers_cut_off", "Subscribers dropped for being slow.", stats.subscribers_cut_off),
        ("votes_unread", "Votes dropped for a slow or absent reader.", stats.votes_unread),
    ])
}

fn outcome_counts(it: &OutcomeStats) -> [(&'static str, &'static str, u64); 9] {
    [
        ("complete_blocks", "Blocks completed.", it.complete),
        ("repaired_blocks", "Completed blocks that needed repair.", it.repaired),
        ("later_wave_blocks", "Completed blocks that needed a later wave.", it.later_wave),
        ("late_blocks", "Blocks completed over 1 s after their slot's end.", it.late),
        ("missing_slots", "Slots reported missing, skipped ones too.", it.missing),
        ("invalid_slots", "Slots with a badly coded version.", it.invalid),
        ("equivocations", "Slots whose leader signed two versions.", it.equivocations),
        (
            "unsaved_evidence_slots",
            "Slots whose headers the disk did not take.",
            it.unsaved_evidence,
        ),
        ("failed_publishes", "Own blocks that were never finished.", it.failed_publishes),
    ]
}

/// The text of `/metrics`.
pub(super) fn page(
    status: &Status,
    stats: &Stats,
    peers: &PeerTable,
    messages: &kestrel_messages::Stats,
) -> String {
    let mut families = topics::families(messages, &stats.votes);
    let mut outcomes = Vec::new();
    for (name, help, count) in counts(stats).chain(outcome_counts(&stats.outcomes)) {
        match name.strip_prefix(OUTCOME) {
            Some(outcome) => outcomes.push(labelled(counter(count), "outcome", outcome)),
            None => families.push(family(&format!("{name}_total"), help, [counter(count)])),
        }
    }
    families.push(family("packets_total", "What became of each datagram received.", outcomes));
    let version = labelled(gauge(1.0), "version", env!("CARGO_PKG_VERSION"));
    let identity = labelled(version, "key", &status.key.to_string());
    families.push(family(
        "node_info",
        "Always 1; the labels give the node's key and version.",
        [identity],
    ));
    let by_lane = |end: fn(&LaneStatus) -> Option<BlockRef>| {
        let slots = status.lanes.iter().map(move |it| end(it).map_or(-1.0, |it| it.slot.0 as f64));
        slots.enumerate().map(|(lane, slot)| labelled(gauge(slot), "lane", &lane.to_string()))
    };
    families.push(family(
        "lane_root_slot",
        "The slot of each lane's root, or -1.",
        by_lane(|it| it.root),
    ));
    families.push(family(
        "lane_tip_slot",
        "The slot of each lane's tip, or -1.",
        by_lane(|it| it.tip),
    ));
    let first_wave = stats.first_wave.iter().flat_map(first_wave_gauges);
    let others = first_wave.chain(feed_gauges(&status.feed)).chain(archive_gauges(&stats.history));
    for (name, help, value) in
        gauges(status, stats).into_iter().chain(others).chain(peer_gauges(peers))
    {
        families.push(family(name, help, [gauge(value)]));
    }
    for (name, help, times) in [
        (
            "completion_delay_seconds",
            "Time from a slot's start until its block was complete.",
            &stats.completion_delay,
        ),
        ("packet_turn_seconds", "Duration of each turn of the packet thread.", &stats.turn_time),
        ("disk_write_seconds", "Duration of disk writes without a sync.", &stats.disk.write_time),
        ("disk_sync_seconds", "Duration of disk writes with a sync.", &stats.disk.sync_time),
    ] {
        families.push(family(name, help, [histogram(times)]));
    }
    TextEncoder::new().encode_to_string(&families).expect("each family has a name and a metric")
}

fn gauges(status: &Status, stats: &Stats) -> Vec<(&'static str, &'static str, f64)> {
    let if_ledger = |value| if status.has_ledger { value } else { f64::NAN };
    let slot_of = |block: Option<BlockRef>| if_ledger(block.map_or(-1.0, |it| it.slot.0 as f64));
    let slot = status.slot.map_or(-1.0, |slot| slot.0 as f64);
    let buffer = stats.network.receive_buffer_bytes as f64;
    vec![
        (
            "ready",
            "1 while the node holds the roots that it has been given since it started.",
            status.readiness.is_ok().into(),
        ),
        (
            "current",
            "1 while the node is ready and its root is recent; NaN without a ledger.",
            if_ledger(status.currency.is_ok().into()),
        ),
        (
            "root_age_seconds",
            "The age of the node's root; NaN if the node cannot tell.",
            status.root_age.map_or(f64::NAN, |age| age.as_secs_f64()),
        ),
        (
            "max_root_age_seconds",
            "The age of its root at which the node stops being current.",
            status.max_root_age.as_secs_f64(),
        ),
        ("disk_fault", "1 while writes fail or hang.", status.disk_fault.into()),
        (
            "signer_fault",
            "1 while the signer is down, or has failed and has not signed since.",
            status.signer_fault.is_some().into(),
        ),
        (
            "awaits_signing_floor",
            "1 while the node has stake, and does not lead because it has not been given a floor.",
            (status.stake > 0 && status.signing_floor.is_none()).into(),
        ),
        (
            "books_slots",
            "1 while it signs only the slots that the others have booked.",
            status.books_slots.into(),
        ),
        (
            "booked_slots",
            "The slots after the running one that are booked for this process.",
            status.booked_slots as f64,
        ),
        (
            "booking_fault",
            "1 if its latest block was not booked, and no slot has been since.",
            status.booking_fault.is_some().into(),
        ),
        ("stands_by", "1 while another host is this node's validator.", status.stands_by.into()),
        (
            "epochs_ending",
            "1 while the known epochs are about to run out, or have.",
            status.horizon.is_some_and(|it| it.is_near).into(),
        ),
        ("overloaded", "1 while it is sent more than it handles.", status.overloaded.into()),
        (
            "capacity_bytes_per_second",
            "How many bytes of blocks a second the network is thought to carry.",
            status.capacity_bytes_per_second as f64,
        ),
        (
            "capacity_measured",
            "1 while the capacity is a measurement, and not only an upper bound.",
            status.capacity_measured.into(),
        ),
        ("slot", "The running slot; -1 before genesis.", slot),
        ("tip_slot", "The latest connected block's slot; -1 for genesis.", slot_of(status.tip)),
        ("root_slot", "The root's slot; -1 for genesis.", slot_of(status.root)),
        (
            "start_slot",
            "The slot at which a late joiner's chain begins; else -1.",
            slot_of(status.start),
        ),
        ("stake", "This node's stake in the current epoch.", status.stake as f64),
        ("validators", "The number of members of the current epoch.", status.validators as f64),
        (
            "subscribers",
            "Open event and byte streams, including the metrics server's own.",
            stats.subscribers as f64,
        ),
        ("socket_buffer_bytes", "The receive buffer that the system granted.", buffer),
        ("shards", "Shards that handle the node's shreds.", stats.shards as f64),
        ("flooded", "1 while a flood of junk arrives.", stats.network.flooded.into()),
        ("slow_link", "1 while the link seems much too slow.", stats.network.slow_link.into()),
        (
            "narrow_paths",
            "How many of the paths that were checked last lose even datagrams of 1,232 bytes; raise their MTU.",
            status.paths.narrow.len() as f64,
        ),
        (
            "largest_datagram_bytes",
            "The longest datagram that the node sends or wants.",
            status.sizes.largest as f64,
        ),
        (
            "small_paths",
            "The paths whose datagrams are under 1,452 bytes.",
            status.sizes.small() as f64,
        ),
        (
            "jumbo_paths",
            "The paths whose datagrams are over 1,452 bytes.",
            status.sizes.jumbo() as f64,
        ),
        (
            "spoilt_batches",
            "1 while GSO is off because this machine spoils batches.",
            status.paths.spoils_batches.into(),
        ),
        (
            "narrow_link",
            "1 while the node's own link loses even datagrams of 1,232 bytes; raise its MTU.",
            status.paths.is_own_link.into(),
        ),
        ("disk_queued_writes", "Writes waiting for the disk.", stats.disk.queued_writes as f64),
        ("disk_free_bytes", "The space left on the disk.", stats.history.disk_free_bytes as f64),
        (
            "disk_filling",
            "1 if the disk is nine tenths full, or will be full within three days.",
            stats.history.disk_filling.into(),
        ),
    ]
}

fn feed_gauges(feed: &FeedStatus) -> [(&'static str, &'static str, f64); 4] {
    let depth = feed.depth.map_or(-1.0, f64::from);
    [
        ("feed_depth", "Feeds between the members and this node; -1 without a feed.", depth),
        (
            "upstreams_answering",
            "A follower's upstreams that answer.",
            feed.upstreams_answering as f64,
        ),
        ("feeds", "The followers that this node feeds.", feed.feeding.len() as f64),
        ("followers", "The followers that it serves, fed or not.", feed.followers as f64),
    ]
}

/// Sums over the table of peers, so that the number of series does not grow with the cluster. A gauge is
/// NaN while the node does not know its value.
fn peer_gauges(peers: &PeerTable) -> impl Iterator<Item = (&'static str, &'static str, f64)> {
    let count = |is_counted: fn(&MemberRow) -> bool| {
        Some(peers.members.iter().filter(|member| is_counted(member)).count() as f64)
    };
    let gauges = [
        (
            "members_up",
            "The other members that answered when they were last probed.",
            count(|member| member.contact.is_up == Some(true)),
        ),
        (
            "members_down",
            "The members that did not answer when they were last probed.",
            count(|member| member.contact.is_up == Some(false)),
        ),
        (
            "members_suspected",
            "The members that this node reports for failing to deliver.",
            count(|member| member.is_suspect),
        ),
        (
            "members_demoted",
            "The other members that were demoted when this node last led.",
            peers.demotions_as_of.and(count(|member| member.is_demoted == Some(true))),
        ),
        (
            "demoted",
            "1 if this node was itself demoted when it last led.",
            peers.standing.and_then(|standing| standing.is_demoted).map(f64::from),
        ),
        (
            "demotions_age_seconds",
            "The time since this node last led, and so saw who is demoted.",
            peers.demotions_as_of.map(|(_, age)| age.as_secs_f64()),
        ),
        ("loss_ratio", "The share of packets that one hop loses, by the probes.", peers.loss),
        (
            "delivery_ratio",
            "The share of recent first waves, or of its feed, that reached this node.",
            peers.delivery_percent.map(|percent| f64::from(percent) / 100.0),
        ),
        (
            "unanswered_polls",
            "How many of the latest eight polls of random peers went unanswered.",
            Some(peers.unanswered_polls as f64),
        ),
    ];
    gauges.into_iter().map(|(name, help, value)| (name, help, value.unwrap_or(f64::NAN)))
}

/// These gauges are all 0 unless the node has an archive.
fn archive_gauges(history: &HistoryStats) -> [(&'static str, &'static str, f64); 4] {
    let archived_before = history.archived_before.0 as f64;
    let limit_bytes = history.limit_bytes.unwrap_or(0) as f64;
    [
        ("history_limit_bytes", "The limit on the local blocks.", limit_bytes),
        ("history_local_bytes", "The size of the local blocks.", history.local_bytes as f64),
        ("archived_before_slot", "Older rooted blocks are in the archive.", archived_before),
        (
            "archive_fault",
            "1 while the archive fails, or is refused.",
            history.archive_fault.into(),
        ),
    ]
}

/// These gauges are absent until the node has sent or received a first wave.
fn first_wave_gauges(wave: &FirstWaveSummary) -> [(&'static str, &'static str, f64); 5] {
    let own_zone_size = wave.own_zone.map_or(0, |zone| wave.zone_sizes[zone]);
    [
        ("first_wave_slot", "The slot of the latest first wave seen here.", wave.slot.0 as f64),
        ("first_wave_rate", "The shreds that it sent for each data shred.", wave.rate()),
        ("first_wave_zones", "The number of its zones.", wave.zone_sizes.len() as f64),
        (
            "first_wave_own_zone_size",
            "The recipients in this node's zone; 0 if this node led or was left out.",
            own_zone_size as f64,
        ),
        ("first_wave_has_duty", "1 if it made this node a head or a relay.", wave.has_duty.into()),
    ]
}

/// One sample of a metric, with the metric's type.
type Sample = (MetricType, Metric);

fn family(name: &str, help: &str, samples: impl IntoIterator<Item = Sample>) -> MetricFamily {
    let (types, metrics): (Vec<_>, Vec<_>) = samples.into_iter().unzip();
    let mut family = MetricFamily::default();
    family.set_name(format!("kestrel_{name}"));
    family.set_help(help.into());
    family.set_field_type(types[0]);
    family.set_metric(metrics);
    family
}

fn labelled((kind, mut metric): Sample, name: &str, value: &str) -> Sample {
    let mut label = model::LabelPair::default();
    label.set_name(name.into());
    label.set_value(value.into());
    let labels = metric.take_label().into_iter().chain([label]).collect();
    metric.set_label(labels);
    (kind, metric)
}

fn counter(count: u64) -> Sample {
    let (mut metric, mut counter) = (Metric::default(), model::Counter::default());
    counter.set_value(count as f64);
    metric.set_counter(counter);
    (MetricType::COUNTER, metric)
}

fn gauge(value: f64) -> Sample {
    let mut gauge = model::Gauge::default();
    gauge.set_value(value);
    (MetricType::GAUGE, Metric::from_gauge(gauge))
}

fn histogram(times: &Histogram) -> Sample {
    // The encoder adds the `+Inf` bucket itself.
    let bounded = times.buckets().filter(|&(bound, _)| bound < Duration::MAX);
    let buckets = bounded.scan(0, |so_far, (bound, count)| {
        *so_far += count;
        let mut bucket = model::Bucket::default();
        bucket.set_upper_bound(bound.as_secs_f64());
        bucket.set_cumulative_count(*so_far);
        Some(bucket)
    });
    let (mut metric, mut histogram) = (Metric::default(), model::Histogram::default());
    histogram.set_bucket(buckets.collect());
    histogram.set_sample_count(times.count());
    histogram.set_sample_sum(times.sum().as_secs_f64());
    metric.set_histogram(histogram);
    (MetricType::HISTOGRAM, metric)
}
