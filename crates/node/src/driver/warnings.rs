//! Faults in the set-up that would otherwise show only as silence: another wire format, a feed that is not allowed, a
//! socket that is not where the peers send, peers of an IP version that the node lacks, and peers that have forgotten a
//! block which the node needs.
//!
//! The evidence can be forged or replayed, so it is only told to the operator, and decides nothing.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::{
    Cluster, Doubt, Greeting, GreetingStep, Link, Protocol, Time, WIRE_VERSION,
};

use crate::layers::Layers;
use crate::net::ip_versions::ip_version_advice;
use crate::net::listener::address_advice;
use crate::quic::is_other_format;

/// The evidence for each kind of fault is looked at no more often than this, so a flood of it costs little.
const LOOK_PERIOD: Duration = Duration::from_millis(100);

/// How long a warning outlasts its evidence. A follower that gets no answer greets at least every 2 s.
const LIFETIME: Duration = Duration::from_secs(5);

/// How long all upstreams, or all other members, must have been silent.
const SILENCE: Duration = Duration::from_secs(3);

/// How often the system is asked for routes. It is shorter than a warning's lifetime.
const ROUTES_PERIOD: Duration = Duration::from_secs(3);

const LOG_PERIOD: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    OtherFormat,
    RefusedFollower,
    SilentUpstreams,
    OtherAddress,
    OtherIpVersion,
    ForgottenByPeers,
    KeeperFile,
}

#[derive(Default)]
struct Warning {
    text: String,
    ends: Time,
    next_look: Time,
    next_log: Time,
}

impl Warning {
    fn raise(&mut self, now: Time, text: String) {
        if now >= self.next_log {
            self.next_log = now + LOG_PERIOD;
            tracing::warn!("{text}");
        }
        (self.text, self.ends) = (text, now + LIFETIME);
    }
}

#[derive(Default)]
pub(super) struct Warnings {
    all: BTreeMap<Fault, Warning>,
    unanswered_since: Option<Time>,
}

/// What to tell an operator of a `member` whose datagrams begin with another `version` than this program's.
pub fn other_format_advice(member: SocketAddr, version: u8) -> String {
    let (older, newer) = if version < WIRE_VERSION {
        ("that member", "this node")
    } else {
        ("this node", "that member")
    };
    format!(
        "the member at {member} speaks wire format {version}, and this node speaks {WIRE_VERSION}, so neither hears the other; \
         stop {older}, give it the release that {newer} runs, and start it on the same folder"
    )
}

impl Warnings {
    pub(super) fn list(&self, now: Time) -> Vec<String> {
        self.all.values().filter(|it| now < it.ends).map(|it| it.text.clone()).collect()
    }

    fn if_due(&mut self, now: Time, fault: Fault) -> Option<&mut Warning> {
        let warning = Some(self.all.entry(fault).or_default()).filter(|it| now >= it.next_look)?;
        warning.next_look = now + LOOK_PERIOD;
        Some(warning)
    }

    pub(super) fn note_datagram(
        &mut self,
        now: Time,
        cluster: &Cluster,
        from: SocketAddr,
        datagram: &[u8],
    ) {
        if let Some(&version) = datagram.first().filter(|&&it| is_other_format(it))
            && let Some(warning) = self.if_due(now, Fault::OtherFormat)
        {
            let from = SocketAddr::new(from.ip().to_canonical(), from.port());
            if cluster.epoch_at(now).spec().validators.iter().any(|it| it.address == from) {
                warning.raise(now, other_format_advice(from, version));
            }
        }
    }

    pub(super) fn note_greeting(
        &mut self,
        now: Time,
        protocol: &Protocol,
        from: SocketAddr,
        greeting: &Greeting,
    ) {
        let (cluster, key) = (protocol.cluster(), greeting.key);
        if greeting.step == GreetingStep::Hello
            && protocol.refuses_follower(&key)
            // A validator greets in order to repair, which needs no feed.
            && !cluster.hears_key(&key, now)
            && let Some(warning) = self.if_due(now, Fault::RefusedFollower)
            && greeting.is_signed(cluster.id())
        {
            let ip = from.ip().to_canonical();
            let fix = "to feed it, add its key to `keys` or raise `anyone_up_to`";
            warning.raise(now, format!("[feed] does not allow the follower {key} at {ip}; {fix}"));
        }
    }

    /// Takes the outcome of a task on the keeper's file. One that has failed is tried again until it succeeds.
    pub(super) fn note_keeper(&mut self, now: Time, layers: &Layers, fault: Option<String>) {
        let (warning, broadcast) =
            (self.all.entry(Fault::KeeperFile).or_default(), layers.broadcast());
        let lead =
            "this node books no slots for other validators, which may stop them from signing";
        match (fault.filter(|_| broadcast.keeps_slots(layers)), broadcast.keeper_doubt(layers)) {
            (Some(why), _) => warning.raise(now, format!("{lead}: {why}")),
            (None, Some(doubt)) => {
                let state = if doubt == Doubt::Damaged {
                    "damaged"
                } else {
                    "lost, a copy, or from before a takeover"
                };
                let remedy = "it learns them from its peers in a few seconds; if too few of those can tell, stop it, and \
                              write `bar SLOT` to that file, with a slot that no validator has reached";
                let why = format!(
                    "its file of bookings, `*.bookings` in `terms_dir`, is {state}; {remedy}"
                );
                warning.raise(now, format!("{lead}: {why}"));
                warning.ends = Time::NEVER;
            }
            (None, None) => warning.ends = now,
        }
    }

    pub(super) fn note_socket(&mut self, now: Time, link: &Link, bound: SocketAddr) {
        let Some(warning) = self.if_due(now, Fault::OtherAddress) else { return };
        let has_peers = link.env.is_member() && link.cluster().epoch_at(now).members().len() > 1;
        // A node probes as it starts. Later, an idle transport may hear nobody for many seconds.
        let patience = (now - link.env.started).clamp(SILENCE, LOG_PERIOD);
        let is_deaf = has_peers && link.out.members_silence(now) >= patience;
        match link.own_address().filter(|_| is_deaf).and_then(|it| address_advice(it, bound)) {
            Some(advice) => warning.raise(now, format!("no member is heard: {advice}")),
            None => warning.ends = now,
        }
    }

    pub(super) fn note_routes(&mut self, now: Time, link: &Link, bound: SocketAddr) {
        let Some(warning) = self.if_due(now, Fault::OtherIpVersion) else { return };
        warning.next_look = now + ROUTES_PERIOD;
        let me = link.me().filter(|_| link.env.is_member());
        match me.and_then(|me| ip_version_advice(link.cluster(), me, bound, now)) {
            Some(advice) => warning.raise(now, advice),
            None => warning.ends = now,
        }
    }

    pub(super) fn note_forgotten_blocks(&mut self, now: Time, protocol: &Protocol) {
        let Some(warning) = self.if_due(now, Fault::ForgottenByPeers) else { return };
        let Some(slot) = protocol.slot_forgotten_by_peers(now) else {
            warning.ends = now;
            return;
        };
        let lanes = protocol.cluster().lanes();
        let lane = lanes.lane_of(slot);
        let otherwise = match protocol.root_of(lane) {
            Some(root) if slot <= root.slot => {
                "do without it, by filling in from a later slot (`kestrel fill`) or forgetting it too (`kestrel forget`)"
            }
            Some(_) => {
                "start on a new data folder (`kestrel format`) from a recent final block ([start], or StartFrom)"
            }
            None => "start from a recent final block ([start], or StartFrom)",
        };
        let text = format!(
            "the node needs the block of slot {}, which its peers have forgotten; give it an upstream that \
             still has the block, or {otherwise}",
            lanes.show(slot)
        );
        warning.raise(now, text);
    }

    pub(super) fn note_upstreams(&mut self, now: Time, protocol: &Protocol) {
        let since = self.unanswered_since.unwrap_or(now);
        let Some(warning) = self.if_due(now, Fault::SilentUpstreams) else { return };
        let is_unanswered = protocol.follows_in_vain() || protocol.trusts_in_vain();
        if !is_unanswered {
            warning.ends = now;
        } else if now >= since + SILENCE {
            let key = protocol.follower_key();
            let which = if protocol.follows_in_vain() { "upstream" } else { "trusted upstream" };
            let text = format!(
                "no {which} answers; check that one runs at its address, with this cluster's validator \
                 file and wire format {WIRE_VERSION}, that a key before its @ is its transport key, and that \
                 its [feed] allows the key {key}"
            );
            warning.raise(now, text);
        }
        self.unanswered_since = is_unanswered.then_some(since);
    }
}
