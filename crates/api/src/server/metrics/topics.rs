//! The metrics of messages and votes, by topic. Each kind has rows for 64 topics, and one named `other` for the rest.

use kestrel_messages::{Stats, TopicStats};
use kestrel_node::{Topic, VoteCounts, VoteStats};
use prometheus::proto::MetricFamily;

use super::{Sample, counter, family, gauge, labelled};

/// A metric's name, what it means, and its value in one row.
type Column<Row> = (&'static str, &'static str, fn(&Row) -> Sample);

const MESSAGES: [Column<TopicStats>; 6] = [
    ("messages_sent_total", "Messages and questions that succeeded.", |it| counter(it.sent)),
    ("message_sent_bytes_total", "Their bytes, and own answers'.", |it| counter(it.sent_bytes)),
    ("messages_received_total", "Those queued for the listener.", |it| counter(it.received)),
    ("message_received_bytes_total", "Their bytes, and peers' answers'.", |it| {
        counter(it.received_bytes)
    }),
    ("messages_sending", "Calls that are under way or waiting.", |it| gauge(it.sending as f64)),
    ("messages_unread", "Messages that wait for the listener.", |it| gauge(it.unread as f64)),
];

const VOTES: [Column<VoteCounts>; 4] = [
    ("topic_votes_sent_total", "Votes sent; one to all counts once.", |it| counter(it.sent)),
    ("topic_votes_refused_total", "Votes that this node would not send.", |it| counter(it.refused)),
    ("topic_votes_received_total", "Votes received.", |it| counter(it.received)),
    ("topic_votes_unread_total", "Those dropped for a slow or absent reader.", |it| {
        counter(it.unread)
    }),
];

fn of_topic(sample: Sample, topic: Option<Topic>) -> Sample {
    labelled(sample, "topic", &topic.map_or("other".into(), |it| it.0.to_string()))
}

/// A family needs a sample.
fn if_any(name: &str, help: &str, samples: impl Iterator<Item = Sample>) -> Option<MetricFamily> {
    let mut samples = samples.peekable();
    samples.peek().is_some().then(|| family(name, help, samples))
}

pub(super) fn families(messages: &Stats, votes: &VoteStats) -> Vec<MetricFamily> {
    let of_node = [
        ("message_connections", "QUIC connections.", gauge(messages.connections as f64)),
        ("messages_unheard_total", "Messages that found no listener.", counter(messages.unheard)),
        (
            "message_strangers_total",
            "Callers that were no peers.",
            counter(messages.strangers_refused),
        ),
        (
            "message_handshakes_put_off_total",
            "Handshakes beyond the bounds.",
            counter(messages.handshakes_put_off),
        ),
        (
            "message_datagrams_dropped_total",
            "QUIC datagrams that found their queue full.",
            counter(messages.datagrams_dropped),
        ),
    ];
    let mut families = Vec::from(of_node.map(|(name, help, sample)| family(name, help, [sample])));
    for (name, help, value) in MESSAGES {
        let rows = messages.topics.iter().map(|(&topic, row)| of_topic(value(row), topic));
        families.extend(if_any(name, help, rows));
    }
    for (name, help, value) in VOTES {
        let rows = votes.topics.iter().map(|(&topic, row)| of_topic(value(row), topic));
        families.extend(if_any(name, help, rows));
    }
    let failures = messages.topics.iter().flat_map(|(&topic, row)| {
        let by_reason = row.failed.iter().map(|(why, &n)| labelled(counter(n), "reason", why));
        by_reason.map(move |sample| of_topic(sample, topic))
    });
    families.extend(if_any(
        "messages_failed_total",
        "Messages and questions that failed.",
        failures,
    ));
    families
}
