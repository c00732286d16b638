//! What all of a node's messengers share, and the thread on which it runs.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use kestrel_node::protocol::ReceivedVote;
use kestrel_node::quic::{Port, Roster, Stack};
use kestrel_node::shred::Secret;
use parking_lot::Mutex;
use quinn::congestion::ControllerFactory;
use quinn::{Endpoint, EndpointConfig, ServerConfig, TokioRuntime, TransportConfig, VarInt};
use quinn_proto::HashedConnectionIdGenerator;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, watch};

use crate::accept::{Accepted, accept};
use crate::dial::Dialled;
use crate::inbox::Inboxes;
use crate::limits::{
    CONNECTION_WINDOW, DATAGRAM_BYTES, KEEP_ALIVE, QUEUED_OPENINGS, SILENCE, STREAM_WINDOW,
};
use crate::order::UnderWay;
use crate::process::Process;
use crate::resets::Resetter;
use crate::room::Room;
use crate::socket::Socket;
use crate::stats::Counters;
use crate::successors::Successors;
use crate::tls;
use crate::votes::VoteFeeds;
use crate::wire::ENDED;

/// The guess before a round trip is measured. A handshake then gets seven tries before its peer is taken for dead.
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(50);

/// A packet is lost if a later one has come, and it is this many round trips old or so many packets behind. Quinn never adapts
/// these, so they allow for paths that reorder. Its receiver drops a packet that is further behind.
const LOSS_ROUND_TRIPS: f32 = 1.25;
const OVERTAKING_PACKETS: u32 = 128;

/// How long a stopping node gets to tell its peers.
const FAREWELL: Duration = Duration::from_millis(10);

/// The streams that a caller may open before it is known.
const FIRST_STREAMS: u32 = 32;

pub type Controllers = Arc<dyn ControllerFactory + Send + Sync>;

pub struct Hub {
    pub runtime: Handle,
    pub process: Process,
    pub endpoint: Endpoint,
    pub socket: Arc<Socket>,
    pub rosters: watch::Receiver<Roster>,
    pub dialling: Arc<TransportConfig>,
    pub dialled: Dialled,
    pub accepted: Accepted,
    pub successors: Successors,
    pub under_way: UnderWay,
    pub room_for_answers: Room,
    pub inboxes: Inboxes,
    pub votes: VoteFeeds,
    pub stats: Counters,
    stopping: Notify,
    thread: Mutex<Option<JoinHandle<()>>>,
}

impl Hub {
    pub fn start(port: Arc<Port>, controllers: Controllers) -> io::Result<Arc<Self>> {
        let (report, started) = mpsc::channel();
        let run = move || {
            let runtime = Builder::new_current_thread().enable_time().build();
            let made = runtime.and_then(|runtime| {
                let hub = runtime.block_on(async { Self::new(port, controllers) })?;
                Ok((runtime, Arc::new(hub)))
            });
            match made {
                Ok((runtime, hub)) => {
                    let _ = report.send(Ok(hub.clone()));
                    runtime.block_on(hub.run());
                }
                Err(error) => drop(report.send(Err(error))),
            }
        };
        let thread = thread::Builder::new().name("kestrel-message".into()).spawn(run)?;
        let hub = started.recv().map_err(io::Error::other)??;
        *hub.thread.lock() = Some(thread);
        Ok(hub)
    }

    fn new(port: Arc<Port>, controllers: Controllers) -> io::Result<Self> {
        let (rosters, roster) = (port.roster.clone(), port.roster.borrow().clone());
        // Both keys outlive the process, so that the next one can tell a peer at once that its connection is gone.
        let material = [&roster.cluster.id().0[..], roster.keys.transport_key.seed()];
        let reset_key = Secret::<32>::derive("kestrel turbine v1 quic resets", &material);
        let id_key = Secret::<8>::derive("kestrel turbine v1 quic ids", &material);
        let id_key = u64::from_le_bytes(*id_key.expose());
        let ids = move || HashedConnectionIdGenerator::from_key(id_key);

        let resetter = Arc::new(Resetter::new(reset_key.expose()));
        let mut config = EndpointConfig::new(resetter.clone());
        config.cid_generator(move || Box::new(ids())).supported_versions(vec![1]);
        // A packet with the fixed bit clear would be taken for one of Kestrel's.
        config.grease_quic_bit(false).min_reset_interval(Duration::from_micros(500));
        config.max_udp_payload_size(DATAGRAM_BYTES).map_err(io::Error::other)?;

        let (mut dialling, mut accepting) = (transport(&controllers), transport(&controllers));
        dialling.max_concurrent_bidi_streams(0_u32.into());
        accepting.max_concurrent_bidi_streams(FIRST_STREAMS.into());
        let mut server = ServerConfig::with_crypto(tls::server(rosters.clone()));
        server.transport_config(accepting.into()).max_incoming(QUEUED_OPENINGS[2]);
        server.incoming_buffer_size(4 * u64::from(DATAGRAM_BYTES));

        let socket = Arc::new(Socket::new(port, ids(), resetter));
        socket.addresses.list(&roster);
        let runtime = Arc::new(TokioRuntime);
        Ok(Self {
            runtime: Handle::current(),
            process: Process::draw(),
            endpoint: Endpoint::new_with_abstract_socket(
                config,
                Some(server),
                socket.clone(),
                runtime,
            )?,
            socket,
            rosters,
            dialling: dialling.into(),
            dialled: Dialled::default(),
            accepted: Accepted::default(),
            successors: Successors::default(),
            under_way: UnderWay::default(),
            room_for_answers: Room::default(),
            inboxes: Inboxes::new(),
            votes: VoteFeeds::new(),
            stats: Counters::default(),
            stopping: Notify::new(),
            thread: None.into(),
        })
    }

    async fn run(self: Arc<Self>) {
        tokio::spawn(accept(self.clone()));
        tokio::select! {
            () = self.stopping.notified() => {}
            () = self.follow_addresses() => {}
            () = self.votes.spread() => {}
        }
        self.inboxes.stop();
        self.votes.stop();
        self.endpoint.close(ENDED, b"stopped");
        let _ = tokio::time::timeout(FAREWELL, self.endpoint.wait_idle()).await;
    }

    /// Ends when the node has stopped.
    async fn follow_addresses(&self) {
        let (mut rosters, mut listed) = (self.rosters.clone(), None);
        while rosters.changed().await.is_ok() {
            let roster = rosters.borrow().clone();
            let edition = Some((roster.edition(), roster.neighbours.clone()));
            if listed != edition {
                self.socket.addresses.list(&roster);
                listed = edition;
            }
        }
    }
}

fn transport(controllers: &Controllers) -> TransportConfig {
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(controllers.clone())
        .keep_alive_interval(Some(KEEP_ALIVE))
        .initial_rtt(FIRST_ROUND_TRIP)
        .max_idle_timeout(Some(VarInt::from_u32(SILENCE.as_millis() as u32).into()))
        .packet_threshold(OVERTAKING_PACKETS)
        .time_threshold(LOSS_ROUND_TRIPS)
        .initial_mtu(DATAGRAM_BYTES)
        .min_mtu(DATAGRAM_BYTES)
        .mtu_discovery_config(None)
        .receive_window((CONNECTION_WINDOW as u32).into())
        .stream_receive_window((STREAM_WINDOW as u32).into())
        // What is sent is the callers' own memory, which QUIC does not copy.
        .send_window(u64::MAX)
        .max_concurrent_uni_streams(0_u32.into())
        .datagram_receive_buffer_size(None);
    config
}

impl Stack for Hub {
    fn receive(&self, from: SocketAddr, at: Option<IpAddr>, datagram: &[u8]) -> bool {
        self.socket.offer(from, at, datagram)
    }

    fn note_vote(&self, vote: &ReceivedVote) {
        self.votes.offer(vote);
    }

    fn stop(&self) {
        self.stopping.notify_one();
        self.thread.lock().take().map(JoinHandle::join);
    }
}
