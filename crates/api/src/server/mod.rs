//! Serves one [`Node`](kestrel_node::Node), or a [`Transport`] alone: gRPC with reflection and health, and metrics over HTTP.
//!
//! Nothing here runs on the node's packet thread, and an idle server does not poll. A client can
//! slow only its own calls, because each stream reads from the node no faster than its client reads
//! from the stream. `connections` bounds the resources that the clients of each listener can use,
//! and each TCP listener has a thread of its own, so that its clients cannot delay those of another.

mod admission;
mod connections;
mod credentials;
mod events;
mod fetched;
mod listen;
mod messages;
mod metrics;
mod monitor;
mod options;
mod readings;
mod refusal;
mod remote_signer;
mod remote_store;
mod service;
mod unix_stream;

use std::convert::Infallible;
use std::thread;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use kestrel_node::Transport;
use kestrel_protocol::MAX_BLOCK_BYTES;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tonic::Request;
use tonic::service::Routes;
use tonic::service::interceptor::InterceptedService;
use tonic::transport;
use tonic_health::pb::health_server::HealthServer;

pub use self::credentials::Credentials;
use self::listen::Listener;
use self::messages::Questions;
use self::monitor::Monitor;
use self::options::Access;
pub use self::options::{Options, ServeError, Tls};
use self::readings::Readings;
use self::refusal::no_block;
pub use self::remote_signer::RemoteSigner;
use self::service::Service;
use crate::address::Address;
use crate::proto::turbine_server::TurbineServer;

/// The most calls that one connection may have open. Its client holds further ones back, so the calls
/// that wait must not be able to take them all.
const MAX_CALLS: u32 = connections::MAX_WAITING_CALLS as u32 + 16;

/// How much of its request one call may have unread. A `Publish` carries no more than this in each round trip.
const CALL_WINDOW_BYTES: u32 = 4 << 20;

/// The same for a connection, so that 31 calls can leave their requests unread and not hold up another. The transport also
/// charges each small frame up to 256 bytes against half of this, and ends the connection beyond that. So a call's whole
/// window can wait in frames of 16 bytes, as when a block comes in small messages.
const CONNECTION_WINDOW_BYTES: u32 = 32 * CALL_WINDOW_BYTES;

/// A connection is ended once its client has given up this many calls that the server has yet to look at. An honest client
/// does that with many while the node is paused. A stranger's cannot pile up, since its socket is read a little at a time.
const MAX_CANCELLED_CALLS: usize = 100_000;

/// The largest gRPC message. It is a little over the largest block, so that a client that sends a
/// slightly oversized block gets the node's clear error, and not the transport's.
const MAX_MESSAGE_BYTES: usize = MAX_BLOCK_BYTES + (1 << 20);

/// How long open calls get, after the node has stopped, to deliver their final status.
const SHUTDOWN_GRACE: Duration = Duration::from_secs(1);

/// How often a TLS client, which may be on another machine, is pinged to detect a dead connection.
/// It also limits the TLS handshake.
const KEEPALIVE: Duration = Duration::from_secs(30);

/// Serves `node` on this thread until SIGTERM or SIGINT, and then stops it cleanly.
pub fn run(node: impl Into<Transport>, options: &Options) -> Result<(), ServeError> {
    Signals::catch()?.serve(node, options)
}

/// SIGTERM and SIGINT, for a program that must heed them before its node has started.
pub struct Signals {
    terminate: Signal,
    interrupt: Signal,
    runtime: tokio::runtime::Runtime,
}

impl Signals {
    /// From now on the signals do not end the process, and none is missed.
    pub fn catch() -> Result<Self, ServeError> {
        let runtime = runtime()?;
        let handle = |kind| runtime.block_on(async { signal(kind) }).map_err(ServeError::Runtime);
        let terminate = handle(SignalKind::terminate())?;
        let interrupt = handle(SignalKind::interrupt())?;
        Ok(Self { terminate, interrupt, runtime })
    }

    /// From now on SIGHUP does not end the process either. The task of [`Self::serve_with`] can await it.
    pub fn catch_hangups(&self) -> Result<Signal, ServeError> {
        self.runtime.block_on(async { signal(SignalKind::hangup()) }).map_err(ServeError::Runtime)
    }

    /// Does `work`, which may block. A signal meanwhile ends the process at once, with exit code 0.
    pub fn exit_during<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let Self { terminate, interrupt, runtime } = self;
        thread::scope(|scope| {
            let (_working, done) = oneshot::channel::<Infallible>();
            let watch = async move {
                tokio::select! {
                    _ = done => return,
                    _ = terminate.recv() => {}
                    _ = interrupt.recv() => {}
                }
                std::process::exit(0)
            };
            // If no thread can be had, a signal waits until the work is done.
            let _ = thread::Builder::new().spawn_scoped(scope, || runtime.block_on(watch));
            work()
        })
    }

    /// Like [`run`].
    pub fn serve(self, node: impl Into<Transport>, options: &Options) -> Result<(), ServeError> {
        self.serve_with(node, options, async |_| {})
    }

    /// The same, and runs `task` once the listeners are open. The task must end when the node stops.
    pub fn serve_with(
        self,
        node: impl Into<Transport>,
        options: &Options,
        task: impl AsyncFnOnce(Credentials),
    ) -> Result<(), ServeError> {
        let node = node.into();
        let Self { mut terminate, mut interrupt, runtime } = self;
        runtime.block_on(async {
            let server = Server::bind(options).await?;
            let task = task(server.credentials());
            let mut serving =
                std::pin::pin!(async { tokio::join!(server.serve(node.clone()), task) });
            tokio::select! {
                _ = &mut serving => return Err(ServeError::NodeStopped),
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
            tracing::info!("stopping");
            tokio::join!(node.shutdown(), serving);
            tracing::info!("stopped");
            Ok(())
        })
    }
}

/// One thread is enough for a listener's light work, and a test cluster may run a thousand nodes on
/// one machine.
fn runtime() -> Result<tokio::runtime::Runtime, ServeError> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(ServeError::Runtime)
}

/// A thread that serves one listener which strangers can reach. It ends when this is dropped.
struct ListenerThread {
    runtime: tokio::runtime::Handle,
    _alive: oneshot::Sender<Infallible>,
}

impl ListenerThread {
    async fn start() -> Result<Self, ServeError> {
        let ((_alive, dropped), (report, started)) = (oneshot::channel(), oneshot::channel());
        let run = move || match runtime() {
            Ok(runtime) => {
                let _ = report.send(Ok(runtime.handle().clone()));
                let _ = runtime.block_on(dropped);
            }
            Err(error) => drop(report.send(Err(error))),
        };
        thread::Builder::new()
            .name("kestrel-api".into())
            .spawn(run)
            .map_err(ServeError::Runtime)?;
        Ok(Self { runtime: started.await.expect("the thread always reports")?, _alive })
    }
}

/// An API server whose sockets are bound, but which does not answer until [`Self::serve`] is
/// called.
pub struct Server {
    listeners: Vec<GrpcListener>,
    metrics: Option<(Listener, ListenerThread)>,
    credentials: Credentials,
}

/// One gRPC listener.
struct GrpcListener {
    listener: Listener,
    access: Access,
    signer: Option<RemoteSigner>,
    transport: transport::Server,
    /// It has these if it speaks TLS.
    tls: Option<Credentials>,
    /// A Unix socket has none, and is served on the caller's runtime.
    thread: Option<ListenerThread>,
}

impl Server {
    /// Checks the options and opens every socket.
    pub async fn bind(options: &Options) -> Result<Self, ServeError> {
        let (credentials, mut listeners) = (Credentials::new(options)?, Vec::new());
        for address in &options.listen {
            listeners.push(GrpcListener::open(options, &credentials, address).await?);
        }
        let mut metrics = None;
        if let Some(address) = options.metrics {
            let listener = bind(&Address::Tcp(address)).await?;
            tracing::info!(address = %listener.address, "serving metrics");
            metrics = Some((listener, ListenerThread::start().await?));
        }
        Ok(Self { listeners, metrics, credentials })
    }

    /// The handle by which the token and the TLS identity can be replaced.
    pub fn credentials(&self) -> Credentials {
        self.credentials.clone()
    }

    /// Where gRPC is served, with the ports that the kernel chose where 0 was asked for.
    pub fn addresses(&self) -> impl Iterator<Item = &Address> {
        self.listeners.iter().map(|grpc| &grpc.listener.address)
    }

    /// Answers calls until the node stops.
    pub async fn serve(self, node: impl Into<Transport>) {
        let node = node.into();
        // Peers are told from now on that nobody listens, and do not take the node for dead.
        if let Err(why) = messages::messenger(&node) {
            tracing::error!("{}", why.message());
        }
        let (monitor, questions) = (Monitor::new(node.clone()), Questions::new());
        let standard = reflection().add_service(HealthServer::new(monitor.clone()));
        let (mut tasks, mut threads) = (JoinSet::new(), Vec::new());
        tasks.spawn(monitor.clone().follow());
        if let Some((listener, thread)) = self.metrics {
            tasks.spawn_on(monitor.serve_http(listener), &thread.runtime);
            threads.push(thread);
        }
        for mut grpc in self.listeners {
            let thread = grpc.thread.take();
            let serving = grpc.serve(node.clone(), questions.clone(), standard.clone());
            match &thread {
                Some(thread) => tasks.spawn_on(serving, &thread.runtime),
                None => tasks.spawn(serving),
            };
            threads.extend(thread);
        }
        node.stopped().await;
        // A client that has stopped reading must not keep the process alive.
        let _ = tokio::time::timeout(SHUTDOWN_GRACE, tasks.join_all()).await;
    }
}

impl GrpcListener {
    async fn open(
        options: &Options,
        credentials: &Credentials,
        address: &Address,
    ) -> Result<Self, ServeError> {
        let access = Access::at(address, credentials);
        let mut transport = transport::Server::builder()
            .max_concurrent_streams(MAX_CALLS)
            .initial_stream_window_size(CALL_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .http2_max_pending_accept_reset_streams(Some(MAX_CANCELLED_CALLS));
        // A frame's header reserves its whole length, which strangers on TCP could do on every connection.
        if let Address::Unix(_) = address {
            transport = transport.max_frame_size(crate::client::MAX_FRAME_BYTES);
        }
        let has_tls = matches!(address, Address::Tcp(_)) && options.tls.is_some();
        let tls = has_tls.then(|| credentials.clone());
        if has_tls {
            transport = transport.http2_keepalive_interval(Some(KEEPALIVE));
        }
        let listener = bind(address).await?;
        tracing::info!(address = %listener.address, "serving the API");
        let thread = match address {
            Address::Tcp(_) => {
                credentials.guard(listener.connections.clone());
                Some(ListenerThread::start().await?)
            }
            Address::Unix(_) => None,
        };
        Ok(Self { listener, access, signer: options.signer.clone(), transport, tls, thread })
    }

    async fn serve(self, node: Transport, questions: Questions, standard: Routes) {
        let Self { listener, access, signer, mut transport, tls, .. } = self;
        let readings = Readings::default();
        let service =
            Service { node: node.clone(), access: access.clone(), signer, readings, questions };
        let service = TurbineServer::new(service).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let readers = access.clone();
        let may_read = move |call: Request<()>| {
            readers.check_read(call.metadata()).map(|()| call).map_err(no_block)
        };
        let routes = standard.add_service(InterceptedService::new(service, may_read));
        let routes = admission::guard(routes, listener.connections.clone(), access);
        let router = transport.add_routes(routes);
        let address = listener.address.clone();
        let incoming =
            stream::unfold(listener, async |listener| Some((listener.next().await, listener)));
        let served = match tls {
            Some(tls) => {
                router.serve_with_incoming_shutdown(tls.secure(incoming), node.stopped()).await
            }
            None => {
                let incoming = incoming.map(Ok::<_, Infallible>);
                router.serve_with_incoming_shutdown(incoming, node.stopped()).await
            }
        };
        if let Err(error) = served {
            tracing::error!(%address, %error, "the API has failed");
        }
    }
}

async fn bind(address: &Address) -> Result<Listener, ServeError> {
    Listener::bind(address).await.map_err(|error| ServeError::Listen(address.clone(), error))
}

/// The reflection service in both its versions, because some tools use `v1` and others `v1alpha`.
fn reflection() -> Routes {
    let describe = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(crate::proto::DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let built = "the descriptors were compiled with the program";
    Routes::new(describe().build_v1().expect(built))
        .add_service(describe().build_v1alpha().expect(built))
}
