//! Checks that the peers can be reached, using the node's own key and its own port.
//!
//! A peer answers only an authentic probe, and only at the address that the validator set lists.
//! So an answer shows that the key, the cluster's id, the address and the firewalls are all right.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use kestrel_api::Client;
use kestrel_api::client::NodeStatus;
use kestrel_node::net::{GsoBatch, Inbox, Socket, interface_size};
use kestrel_node::quic::is_other_format;
use kestrel_node::{
    Config, address_advice, bind_for, default_bind, ip_version_advice, other_format_advice,
};
use kestrel_protocol::{
    Authenticator, Batching, Body, Cluster, Datagram, Member, Message, NodeKeys, Nonce, PathCheck,
    PathReport, PathWidth, ProcessId, SizeReport, Time, ValidatorIndex, useful_size,
};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use super::{Finding, now};
use crate::config::NodeFile;

/// How many probes each peer is sent. At 15% loss each way, all six fail for one live peer in
/// 2,000.
const ROUNDS: usize = 6;

const ROUND: Duration = Duration::from_millis(400);

/// How many silent peers are named.
const NAMED: usize = 5;

/// How many paths are checked together. That takes about 30 Mbit/s each way.
const PATHS_AT_ONCE: usize = 128;

/// How long a node that has just started is given to finish its first round of path checks.
const FIRST_REPORT_PATIENCE: Duration = Duration::from_secs(10);

/// Probes the peers. Returns the finding, how many milliseconds each peer's clock is ahead, for
/// the peers whose messages showed that, and what the paths carry.
pub async fn check(
    config: &Config,
    file: &NodeFile,
    running: Option<&NodeStatus>,
) -> (Finding, Vec<i64>, (PathReport, SizeReport)) {
    match probe(config, running).await {
        Ok(mut prober) => {
            let paths = prober.check_paths(config.max_datagram_bytes).await;
            (prober.finding(), prober.clock_offsets_ms(), paths)
        }
        Err(finding) => (finding, Vec::new(), paths_of_running_node(file).await),
    }
}

/// Finds the members that this node cannot send to for their IP version. It needs no port, so the node may be running.
pub fn check_ip_versions(config: &Config) -> Option<Finding> {
    let (cluster, key) = (&config.cluster, config.validator_key());
    let advice = ip_version_advice(cluster, cluster.index_of(&key)?, bind_of(config)?, now())?;
    Some(Finding::Warning("some peers are out of this node's reach".into(), advice))
}

/// Where the node listens, if it is listed.
fn bind_of(config: &Config) -> Option<SocketAddr> {
    let usual = default_bind(&config.cluster, &config.validator_key(), now())?;
    Some(config.bind.or(config.public_address.map(bind_for)).unwrap_or(usual))
}

pub async fn status_of_running_node(file: &NodeFile) -> Option<NodeStatus> {
    let ask =
        async { anyhow::Ok(Client::connect(&crate::client::target(file)?).await?.status().await?) };
    timeout(ROUND * 5, ask).await.ok()?.ok().filter(|it| file.check_own(it).is_ok())
}

/// What the node's own probes have found. The report is empty if the node is not running.
async fn paths_of_running_node(file: &NodeFile) -> (PathReport, SizeReport) {
    let began = Instant::now();
    while let Some(NodeStatus { paths, sizes, .. }) = status_of_running_node(file).await {
        if paths.checked() > 0 || began.elapsed() >= FIRST_REPORT_PATIENCE {
            return (paths, sizes);
        }
        sleep(ROUND).await;
    }
    Default::default()
}

async fn probe<'a>(
    config: &'a Config,
    running: Option<&NodeStatus>,
) -> Result<Prober<'a>, Finding> {
    let (cluster, key) = (&config.cluster, config.validator_key());
    if (cluster.index_of(&key).is_none() || config.spare_key.is_some())
        && config.upstreams.len() + config.trusted_upstreams.len() > 0
    {
        let advice = "this node is a follower; `kestrel status` says how many upstreams answer it";
        return Err(Finding::Unknown(advice.into()));
    }
    let (Some(me), Some(bind)) = (cluster.index_of(&key), bind_of(config)) else {
        return Err(Finding::Failure(
            format!("the key {key} is not in the validator file"),
            "check key_file; if a later epoch adds this node, give it with --epoch".into(),
        ));
    };
    if *cluster.transport_key(me) != config.key.public() {
        let (listed, held) = (cluster.transport_key(me), config.key.public());
        return Err(Finding::Failure(
            format!("this node's entry has the transport key {listed}, and key_file holds {held}"),
            "correct key_file; if a later epoch has changed the key, give it with --epoch".into(),
        ));
    }
    let is_listed = |at| cluster.epoch_at(now()).members().iter().any(|it| it.address == at);
    if let Some(entry) = cluster.unresolved().iter().find(|it| is_listed(it.placeholder)) {
        return Err(Finding::Failure(
            format!(
                "`{}` in the validator file does not resolve to one address of its own within 3 s",
                entry.name
            ),
            "correct the name or its DNS record; the node starts, and goes on looking it up".into(),
        ));
    }
    let listed = cluster.address(me, now());
    if let Some(status) = running {
        return Err(finding_of_running_node(status));
    }
    let (batched, socket) = listen_on(bind, config).map_err(|error| {
        Finding::Failure(
            format!("cannot listen on UDP {bind}: {error}"),
            format!("see who has it with `ss -ulpn sport = {}`, or change `bind`", bind.port()),
        )
    })?;
    if let Some(moved) = config.public_address.filter(|&it| it != listed) {
        return Err(Finding::Unknown(format!(
            "peers answer at {moved} only once the node has announced it; start it, and see `kestrel peers`"
        )));
    }
    let auth = Authenticator::new(cluster, NodeKeys { key, transport_key: config.key.clone() });
    let members = cluster.epoch_at(now()).members();
    let peers = Vec::from_iter(members.iter().filter(|peer| peer.index != me).copied());
    let (round_trips, clocks, nonce_offsets, checks) = Default::default();
    let mut prober = Prober {
        other_format: None,
        cluster,
        listed,
        socket,
        batched,
        inbox: Inbox::default(),
        auth,
        peers,
        round_trips,
        clocks,
        nonce_offsets,
        checks,
    };
    for _ in 0..ROUNDS {
        prober.ask().await;
        let _over = timeout(ROUND, prober.listen()).await;
    }
    Ok(prober)
}

/// Binds as a node would, with its offloads, and so that an IPv6 socket serves IPv4 too. Both handles are of one socket.
fn listen_on(address: SocketAddr, config: &Config) -> io::Result<(Socket, UdpSocket)> {
    let batched = Socket::bind(address, config.socket_buffer_bytes, config.offloads)?;
    let socket = UdpSocket::from_std(batched.as_fd().try_clone_to_owned()?.into())?;
    Ok((batched, socket))
}

fn finding_of_running_node(status: &NodeStatus) -> Finding {
    if !status.warnings.is_empty() {
        let seen = "the node is running, and has found faults in the set-up";
        return Finding::Warning(seen.into(), status.warnings.join("; and "));
    }
    let state = match status.current {
        _ if status.without_ledger => "has no ledger",
        true => "is current",
        false => "is not current",
    };
    Finding::Unknown(format!(
        "the node is running and {state}; stop it to probe each peer from its port"
    ))
}

struct Prober<'a> {
    cluster: &'a Cluster,
    /// Where the peers send their answers.
    listed: SocketAddr,
    socket: UdpSocket,
    /// The same socket, for GSO and GRO.
    batched: Socket,
    inbox: Inbox,
    auth: Authenticator,
    peers: Vec<Member>,
    /// The round-trip time of each peer that has answered.
    round_trips: BTreeMap<ValidatorIndex, Duration>,
    /// For each peer, when it sent a message by its own clock, and when that message arrived by
    /// ours.
    clocks: BTreeMap<ValidatorIndex, (Time, Time)>,
    /// How far the clock by which a peer judges nonces is ahead of ours, for each peer that has told it.
    nonce_offsets: BTreeMap<ValidatorIndex, u64>,
    /// A peer that has sent a datagram of another wire format, and that format.
    other_format: Option<(SocketAddr, u8)>,
    /// The path checks that are under way or over.
    checks: BTreeMap<ValidatorIndex, PathCheck>,
}

impl Prober<'_> {
    fn silent(&self) -> impl Iterator<Item = &Member> {
        self.peers.iter().filter(|peer| !self.round_trips.contains_key(&peer.index))
    }

    async fn ask(&self) {
        for peer in self.silent() {
            self.send(peer, Message::Probe(Nonce::at(now()), Default::default())).await;
        }
    }

    /// Checks the path to each peer that has answered, until it is clear that this node's own link is narrow.
    async fn check_paths(&mut self, max_datagram_bytes: usize) -> (PathReport, SizeReport) {
        let addresses = Vec::from_iter(self.peers.iter().map(|peer| peer.address));
        let largest = useful_size(interface_size(&addresses).min(max_datagram_bytes));
        let answered = self.peers.iter().filter(|peer| self.round_trips.contains_key(&peer.index));
        let mut report = PathReport::default();
        for peers in Vec::from_iter(answered.copied()).chunks(PATHS_AT_ONCE) {
            self.run_checks(peers, largest).await;
            let checks = &self.checks;
            let found =
                |width| peers.iter().filter(move |it| checks[&it.index].width() == Some(width));
            report.narrow.extend(found(PathWidth::Narrow).map(|peer| peer.address));
            report = PathReport::new(report.wide + found(PathWidth::Wide).count(), report.narrow);
            if report.is_own_link {
                break;
            }
        }
        report.spoils_batches = PathCheck::are_batches_spoilt(self.checks.values()) == Some(true);
        let passed = self.checks.values().filter(|it| it.width() == Some(PathWidth::Wide));
        (report, SizeReport::new(largest.into(), passed.map(PathCheck::size)))
    }

    async fn run_checks(&mut self, peers: &[Member], largest: u16) {
        self.checks.extend(
            peers.iter().map(|peer| (peer.index, PathCheck::new(now(), now().0, largest.into()))),
        );
        while !self.checks.values().all(PathCheck::is_over) {
            for peer in peers {
                let offset = self.nonce_offsets.get(&peer.index).copied().unwrap_or(0);
                let probes =
                    self.checks.get_mut(&peer.index).expect("each has a check").step(largest);
                let message =
                    |probe| Message::PathProbe(Nonce(now().0.wrapping_add(offset)), probe);
                let messages = Vec::from_iter(probes.into_iter().map(message));
                if !self.send_as_batch(peer, &messages) {
                    for message in messages {
                        self.send(peer, message).await;
                    }
                }
            }
            let _over = timeout(PathCheck::STEP, self.listen()).await;
        }
    }

    /// Sends the `messages` with GSO, if a node would try that, and returns whether the kernel has taken them.
    fn send_as_batch(&self, peer: &Member, messages: &[Message]) -> bool {
        let packets =
            Vec::from_iter(messages.iter().map(|it| self.auth.seal(peer.index, it.encode())));
        let bytes = &Vec::from_iter(packets.iter().flat_map(Datagram::to_bytes));
        let (to, from) = (self.batched.route(peer.address), None);
        self.batched.has_gso()
            && packets.len() > 1
            && packets.iter().all(|it| it.frames[0].body.batching() == Batching::OnTrial)
            && self
                .batched
                .send(&[GsoBatch { to, from, bytes, datagram_len: packets[0].wire_len() }])
                .is_ok()
    }

    async fn send(&self, peer: &Member, message: Message) {
        let packet = self.auth.seal(peer.index, message.encode());
        // A failure to send is ignored, because that peer will be reported as silent.
        let _ = self.socket.send_to(&packet.to_bytes(), self.batched.route(peer.address)).await;
    }

    /// Waits for datagrams, and returns those that are not empty with their sources.
    async fn receive(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        let read = self.socket.async_io(Interest::READABLE, || {
            self.batched.receive(&mut self.inbox);
            self.inbox.datagrams().next().map(drop).ok_or(io::ErrorKind::WouldBlock.into())
        });
        let _only_fails_at_a_shutdown = read.await;
        let arrived = self.inbox.with_sources().filter(|(_, datagram)| !datagram.is_empty());
        arrived.map(|(&from, datagram)| (from, datagram.to_vec())).collect()
    }

    async fn listen(&mut self) {
        loop {
            for (from, datagram) in self.receive().await {
                let from = SocketAddr::new(from.ip().to_canonical(), from.port());
                if is_other_format(datagram[0])
                    && self.peers.iter().any(|peer| peer.address == from)
                {
                    self.other_format = Some((from, datagram[0]));
                } else if let Ok(datagram) = Datagram::parse(&datagram)
                    && let Some(from) = self.auth.open(self.cluster, now(), &datagram)
                {
                    for packet in datagram.into_packets() {
                        if let Body::Message(message) = &packet.body
                            && let Ok(message) = Message::parse(message)
                        {
                            self.note(from, message).await;
                        }
                    }
                }
            }
        }
    }

    async fn note(&mut self, from: ValidatorIndex, message: Message) {
        match message {
            Message::Alive(asked, ..) => {
                self.round_trips.insert(from, now() - asked.time());
            }
            Message::Clock(asked, reading, _) => {
                self.round_trips.entry(from).or_insert(now() - asked.time());
                self.nonce_offsets.insert(from, reading.0.wrapping_sub(now().0));
            }
            Message::PathEcho(_, echo) => {
                self.checks.entry(from).and_modify(|check| check.note_echo(echo));
            }
            // This peer still asks by the clock of the node that ran here. It is told to use its own.
            Message::Probe(sent, _) | Message::Request(sent, _) if !sent.is_wall_time() => {
                if let Some(peer) = self.peers.iter().find(|peer| peer.index == from) {
                    self.send(peer, Message::Clock(sent, Nonce::at(now()), ProcessId::default()))
                        .await;
                }
            }
            // Peers send requests to every member now and then, and a request's nonce is the time
            // on its sender's clock.
            Message::Probe(sent, _) | Message::Request(sent, _) => {
                let sent = sent.time();
                self.clocks.insert(from, (sent, now()));
            }
            _ => {}
        }
    }

    fn clock_offsets_ms(&self) -> Vec<i64> {
        let ms = |time: Time| (time.0 / 1_000_000) as i64;
        let offsets = self.clocks.iter().map(|(peer, &(sent, came))| {
            let on_the_way = self.round_trips.get(peer).copied().unwrap_or_default() / 2;
            ms(sent + on_the_way) - ms(came)
        });
        offsets.collect()
    }

    fn finding(&self) -> Finding {
        let (answered, all, listed) = (self.round_trips.len(), self.peers.len(), self.listed);
        if let Some((peer, version)) = self.other_format {
            let finding = if answered == 0 { Finding::Failure } else { Finding::Warning };
            let seen = format!("{answered} of {all} peers answer");
            return finding(seen, other_format_advice(peer, version));
        }
        let Some(slowest) = self.round_trips.values().max() else {
            if all == 0 {
                return Finding::Good("this node is the only member".into());
            }
            let fix = format!(
                "if they are running, let UDP through to {listed}, and check that they have the \
                 same validator file and that the clocks agree"
            );
            let advice = self.socket.local_addr().ok().and_then(|it| address_advice(listed, it));
            let fix = advice.map(|it| it + "; otherwise, ").unwrap_or_default() + &fix;
            return Finding::Failure(format!("none of the {all} peers answers"), fix);
        };
        let slowest = slowest.as_millis();
        let seen = format!("{answered} of {all} peers answer, the slowest in {slowest} ms");
        let named = Vec::from_iter(self.silent().take(NAMED).map(|peer| peer.address.to_string()));
        if named.is_empty() {
            return Finding::Good(seen);
        }
        let fix = format!("check that these are up and not firewalled: {}", named.join(", "));
        Finding::Warning(seen, fix)
    }
}
