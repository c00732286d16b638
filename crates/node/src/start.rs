//! Starting a node, with a ledger or without. The two differ only in their layers and in what backs those.

use std::net::SocketAddr;
use std::sync::Arc;
use std::{io, thread};

use kestrel_protocol::{Identity, Standalone, Uncached, Width};
use kestrel_shred::PublicKey;
use tokio::sync::watch;

use crate::client::mailbox::{self, Mail, Mailer};
use crate::clock::Clock;
use crate::config::Config;
use crate::disk::closing;
use crate::disk::history::LargestBlock;
use crate::disk::threads::{DiskOptions, DiskThreads};
use crate::driver::Driver;
use crate::driver::machine::{Backing, Machine};
use crate::error::StartError;
use crate::files;
use crate::keeper_file::KeeperFile;
use crate::layers::Layers;
use crate::net::interface::InterfaceWatch;
use crate::net::link_watch::LinkWatch;
use crate::net::listed_names::NameRetries;
use crate::net::listener::{
    Listener, SocketOptions, bind_for, default_bind, every_interface, may_lack_epoch,
};
use crate::net::moves_record::MovesRecord;
use crate::net::outbox::Outbox;
use crate::net::resolver::Resolver;
use crate::node::Node;
use crate::open::{Opened, open};
use crate::quic::Lender;
use crate::serving::Serving;
use crate::shards::{Plan, Setting, Shards, usual_width};
use crate::signer::Signing;
use crate::takeover::{HostKeys, Tenure};
use crate::transport::Transport;

impl Node {
    /// Opens the data folder that [`format`](Self::format) has made, binds the socket and starts the node's
    /// threads. The node signs nothing until it is [given a floor](Transport::allow_signing_from).
    ///
    /// This blocks for about 40 µs for each validator in the cluster, while the node derives the
    /// key that it shares with that validator.
    pub fn start(config: Config) -> Result<Self, StartError> {
        with_ledger(config)
    }
}

impl Transport {
    /// Starts a transport that has no ledger, from a [`Config::without_ledger`]. It touches no disk, and signs nothing
    /// until it is [given a floor](Self::allow_signing_from). Only that floor keeps it from signing a slot
    /// that an earlier process has signed. `docs/transport.md` says which other promises need the ledger.
    pub fn start(config: Config) -> Result<Self, StartError> {
        without_ledger(config)
    }
}

fn with_ledger(mut config: Config) -> Result<Node, StartError> {
    closing::wait_for(config.folder()?);
    let (key, mut clock) = (config.validator_key(), Clock::new(config.clock_offset.take()));
    let (seed, compute) = (u64::from_le_bytes(files::random()), Arc::new(Uncached));
    let Opened { store, mut protocol, tenure } =
        open(&config, key, seed, compute.clone(), || (clock.now(), clock.wall_offset()))?;

    let (upstreams, trusted) = (config.upstreams.clone(), config.trusted_upstreams.clone());
    let public_ip = config.public_ip.or(config.public_address.map(|it| it.ip()));
    let resolver = Resolver::new(upstreams, trusted, public_ip, &mut protocol, clock.now());
    let options = DiskOptions {
        folder: config.data_dir.clone(),
        scrub_bytes_per_second: config.scrub_bytes_per_second,
        history: config.history.take(),
        largest_block: LargestBlock::of(protocol.cluster()),
    };
    let transport = launch(config, tenure, clock, Layers::Full(protocol.into()), |mailer| {
        let report = move |result| mailer.post(Mail::Disk(result));
        let disk = DiskThreads::start(store, compute, options, report)?;
        Ok(Backing::Ledger { disk: disk.into(), resolver: resolver.into() })
    })?;
    Ok(transport.ledger().expect("it was given one"))
}

fn without_ledger(mut config: Config) -> Result<Transport, StartError> {
    if let Some(setting) = config.setting_for_ledger() {
        return Err(StartError::NeedsLedger(setting));
    }
    config.check()?;
    kestrel_shred::warm_up();
    let (key, mut clock) = (config.validator_key(), Clock::new(config.clock_offset.take()));
    let (now, seed) = (clock.now(), u64::from_le_bytes(files::random()));
    let tenure = Tenure::open(&config, HostKeys::new(&config, key, seed), &Default::default());
    if !tenure.is_validator() {
        return Err(StartError::HandedOver);
    }
    let identity = Identity { keys: tenure.keys(), seed };
    let cluster = Arc::new(config.cluster.clone().with_wall_offset(clock.wall_offset()));
    let mut alone =
        Standalone::new(cluster.clone(), identity, Arc::new(Uncached), now, config.memory_bytes);
    alone.link_mut().declare_link(config.link_mbit);
    launch(config, tenure, clock, Layers::Transport(alone.into()), |mailer| {
        Serving::start(&cluster, move |reply| mailer.post(Mail::Served(reply))).map(Backing::Memory)
    })
}

/// Binds the socket, has `back` start the threads behind the layers, and starts the packet thread.
fn launch(
    mut config: Config,
    tenure: Tenure,
    mut clock: Clock,
    mut layers: Layers,
    back: impl FnOnce(Mailer) -> io::Result<Backing>,
) -> Result<Transport, StartError> {
    let own_key = tenure.host.first().key;
    let listed = default_bind(layers.cluster(), &own_key, clock.now());
    let width = config.shards.unwrap_or_else(|| width_of(&config));
    let hooks = Vec::from_iter((0..width.get()).filter_map(|_| config.hook.as_ref()?.for_shard()));
    let has_sockets = config.hook.is_none() || hooks.len() == width.get();
    let sockets = if has_sockets { width } else { Width::ONE };
    let listener =
        listen(&config, (own_key, sockets), listed, may_lack_epoch(&layers, clock.now()))?;
    layers.announce_address(config.public_address);
    let (address, socket) = (listener.watch_address(), listener.socket.clone());

    let (mailer, mailbox) = mailbox::new().map_err(StartError::Threads)?;
    let (signing, signer_queue) = Signing::new(&config, tenure, mailer.clone());
    let host = signing.tenure.host.clone();
    if config.signer.is_some() {
        signer_queue.start().map_err(StartError::Threads)?;
    }
    let backing = back(mailer.clone()).map_err(StartError::Threads)?;
    let reads = match &backing {
        Backing::Ledger { disk, .. } => Some(disk.reads()),
        Backing::Memory(_) => None,
    };
    let outbox = Outbox::new(socket.clone());
    let quic = Lender::new(socket.clone(), &layers, config.spare_key.clone(), clock.now());
    let dock = quic.dock.clone();
    let setting = Setting {
        socket,
        clock: clock.monotonic,
        mailer: mailer.clone(),
        quic: dock.clone(),
        beats: config.least_turn..=config.turn,
    };
    let sends_like = has_sockets.then(|| outbox.sibling());
    let plan =
        Plan { width, is_fixed: config.shards.is_some(), outbox: sends_like, hooks, setting };
    let shards = Shards::new(plan, &mut layers).map_err(StartError::Threads)?;
    let (hook, link_watch) = (config.hook.take(), LinkWatch::default());
    let record = format!("{}-{}.moves", config.cluster.id(), host.validator.key);
    let moves = MovesRecord::read(config.records_dir().map(|dir| dir.join(record)));
    let bookings = format!("{}-{}.bookings", config.cluster.id(), host.validator.key);
    let keeper_file =
        KeeperFile::new(config.records_dir().map(|dir| dir.join(bookings)), mailer.clone());
    layers.draw_references_from(|| u64::from_le_bytes(files::random()));
    layers.give_back(keeper_file.read_unused());
    let names = NameRetries::default();
    let machine = Machine {
        shards,
        listener,
        clock,
        hook,
        outbox,
        link_watch,
        interface: InterfaceWatch::new(config.max_datagram_bytes),
        names,
        moves,
        keeper_file,
        backing,
        quic,
    };
    let driver = Driver::new(layers, signing, machine, config.memory_bytes);
    let (alive, running) = watch::channel(());
    let run = move || {
        driver.run(mailbox, config.least_turn..=config.turn);
        drop(alive);
    };
    thread::Builder::new()
        .name("kestrel-packets".into())
        .spawn(run)
        .map_err(StartError::Threads)?;
    Ok(Transport {
        quic: Some(dock),
        ..Transport::new(&config, host, address, mailer, reads, running)
    })
}

/// Several shards gain nothing if a hook has none for them, since all that they get must then pass the packet thread.
fn width_of(config: &Config) -> Width {
    match config.hook.as_ref().is_none_or(|it| it.for_shard().is_some()) {
        true => usual_width(thread::available_parallelism().map_or(1, usize::from)),
        false => Width::ONE,
    }
}

fn listen(
    config: &Config,
    (key, width): (PublicKey, Width),
    listed: Option<SocketAddr>,
    lacks_epoch: bool,
) -> Result<Listener, StartError> {
    let has_upstreams = !config.upstreams.is_empty() || !config.trusted_upstreams.is_empty();
    let any_port = || has_upstreams.then(|| (every_interface(), 0).into());
    let configured = config.bind.or(config.public_address.map(bind_for));
    let bind = configured.or(listed).or_else(any_port).ok_or(StartError::Unlisted(key))?;
    let options = SocketOptions {
        buffer_bytes: config.socket_buffer_bytes,
        offloads: config.offloads,
        width,
        follows_epochs: configured.is_none(),
    };
    let listener = Listener::bind(bind, options).or_else(|error| match error.kind() {
        // The running epoch may have given this port to another, and only a running node can be given that epoch.
        io::ErrorKind::AddrInUse if lacks_epoch && options.follows_epochs => {
            Listener::bind((bind.ip(), 0).into(), options)
        }
        _ => Err(error),
    });
    listener.map_err(|error| StartError::Bind(bind, error))
}
