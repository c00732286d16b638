//! The real [`Host`]: a socket, the disk threads and the system's clock.

use std::net::SocketAddr;

use kestrel_protocol::{Event, Greeting, Parcel, Query, ReceivedVote, Time, Train, Write};

use super::core::Host;
use crate::clock::Clock;
use crate::disk::history::LargestBlock;
use crate::disk::reads::Reads;
use crate::disk::threads::DiskThreads;
use crate::hook::{Hook, Wire};
use crate::keeper_file::KeeperFile;
use crate::layers::Layers;
use crate::net::interface::InterfaceWatch;
use crate::net::link_watch::LinkWatch;
use crate::net::listed_names::NameRetries;
use crate::net::listener::Listener;
use crate::net::moves_record::MovesRecord;
use crate::net::outbox::{Datagrams, Outbox};
use crate::net::resolver::Resolver;
use crate::quic::Lender;
use crate::serving::Serving;
use crate::shards::Shards;
use crate::stats::{NetworkStats, Stats};

/// What the packet thread owns of the machine that it runs on.
pub(crate) struct Machine {
    pub(crate) shards: Shards,
    pub(crate) listener: Listener,
    pub(crate) clock: Clock,
    pub(crate) hook: Option<Box<dyn Hook>>,
    /// Packets wait here until the end of the turn.
    pub(crate) outbox: Outbox,
    pub(crate) link_watch: LinkWatch,
    pub(crate) interface: InterfaceWatch,
    pub(crate) names: NameRetries,
    pub(crate) moves: MovesRecord,
    pub(crate) keeper_file: KeeperFile,
    pub(crate) backing: Backing,
    pub(crate) quic: Lender,
}

/// What stands behind the layers that a node runs.
pub(crate) enum Backing {
    Ledger { disk: Box<DiskThreads>, resolver: Box<Resolver> },
    Memory(Serving),
}

const NO_DISK: &str = "only a ledger uses the disk";

impl Machine {
    /// The test rig's hook and what it may touch; `None` in production.
    pub(super) fn hook_and_wire<'a>(
        &'a mut self,
        now: Time,
        protocol: &'a mut Layers,
    ) -> Option<(&'a mut dyn Hook, Wire<'a>)> {
        Some((self.hook.as_deref_mut()?, Wire { now, protocol, outbox: &mut self.outbox }))
    }

    fn disk(&self) -> &DiskThreads {
        let Backing::Ledger { disk, .. } = &self.backing else { panic!("{NO_DISK}") };
        disk
    }

    fn disk_mut(&mut self) -> &mut DiskThreads {
        let Backing::Ledger { disk, .. } = &mut self.backing else { panic!("{NO_DISK}") };
        disk
    }

    pub(super) fn hook_deadline(&self) -> Time {
        self.hook.as_ref().map_or(Time::NEVER, |hook| hook.next_deadline())
    }
}

impl Host for Machine {
    fn pack(&mut self, now: Time, protocol: &mut Layers, parcel: Parcel) {
        match self.hook_and_wire(now, protocol) {
            None => protocol.out.pack(parcel),
            Some((hook, mut wire)) => hook.outgoing_parcel(&mut wire, parcel),
        }
    }

    fn send(&mut self, now: Time, protocol: &mut Layers, train: Train) {
        match self.hook_and_wire(now, protocol) {
            None => self.outbox.push(protocol, train.to, Datagrams::Train(train)),
            Some((hook, mut wire)) => hook.outgoing_train(&mut wire, train),
        }
    }

    fn greet(&mut self, now: Time, protocol: &mut Layers, to: SocketAddr, greeting: Greeting) {
        match self.hook_and_wire(now, protocol) {
            None => self.outbox.push_greeting(to, greeting),
            Some((hook, mut wire)) => hook.outgoing_greeting(&mut wire, to, greeting),
        }
    }

    fn observe(&mut self, now: Time, protocol: &mut Layers, event: &Event) {
        if let Some((hook, mut wire)) = self.hook_and_wire(now, protocol) {
            hook.event(&mut wire, event);
        }
    }

    fn note_members(&mut self, now: Time, protocol: &Layers) {
        self.quic.follow_peers(protocol, now);
    }

    fn note_vote(&self, vote: &ReceivedVote) {
        self.quic.note_vote(vote);
    }

    fn write(&mut self, write: Write, awaited: bool) {
        self.disk_mut().write(write, awaited);
    }

    fn query(&mut self, query: Query) {
        self.disk_mut().query(query);
    }

    fn run_keeper_task(&mut self, task: kestrel_protocol::KeeperTask) {
        self.keeper_file.run(task);
    }

    fn reads(&self) -> Reads {
        self.disk().reads()
    }

    fn wake_archiver(&mut self) {
        self.disk_mut().wake_archiver();
    }

    fn largest_block(&self) -> &LargestBlock {
        &self.disk().largest_block
    }

    fn serving(&self) -> &Serving {
        let Backing::Memory(serving) = &self.backing else {
            panic!("a ledger serves from its disk")
        };
        serving
    }

    fn resolver(&mut self) -> &mut Resolver {
        let Backing::Ledger { resolver, .. } = &mut self.backing else {
            panic!("only a ledger has upstreams")
        };
        resolver
    }

    fn address(&self) -> SocketAddr {
        self.listener.socket.address()
    }

    fn shares_key(&self) -> bool {
        self.hook.as_ref().is_some_and(|hook| hook.shares_key())
    }

    fn add_stats(&self, stats: &mut Stats) {
        let (junk, of_shards) = (self.shards.dropped(), self.shards.received());
        self.shards.add_outcomes(&mut stats.protocol);
        stats.network = NetworkStats {
            packets_received: stats.network.packets_received + junk.packets + of_shards.0,
            bytes_received: stats.network.bytes_received + junk.bytes + of_shards.1,
            socket_drops: self.listener.socket.overflows(),
            socket_discards: self.listener.socket.discards(),
            receive_buffer_bytes: self.listener.socket.receive_buffer_bytes(),
            flooded: self.shards.is_flooded(),
            slow_link: self.link_watch.is_slow(),
            gro: self.listener.socket.has_gro(),
            ..self.outbox.stats()
        };
        if let Backing::Ledger { disk, .. } = &self.backing {
            stats.disk.queued_writes = disk.queued_writes();
            stats.history = disk.history();
        }
        stats.shards = self.shards.count();
        stats.clock_steps = self.clock.steps();
    }
}
