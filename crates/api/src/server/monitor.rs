//! Liveness and readiness, over gRPC's health service and over HTTP, where the metrics are too.
//!
//! A node is *live* while its packet thread answers. The other two checks also need a disk that works.
//! `/readyz` asks whether the node is *current*, and so fit to answer. `/ready` asks only whether it is *ready*, which
//! lasts through a halt. Every answer comes from the node itself, since one that was kept from before a pause would
//! be wrong.

use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures_util::stream::{self, BoxStream, StreamExt};
use kestrel_node::{Error, Transport};
use tokio::sync::watch;
use tonic::Status;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::Health;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use super::connections::Connections;
use super::listen::Listener;
use super::metrics;
use crate::proto::turbine_server::SERVICE_NAME;

/// A packet thread that has not answered after this long is considered stuck.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

/// What a request takes of its listener's line. A page of metrics needs the table of peers.
const PROBE_COST: Duration = Duration::from_millis(2);
const SCRAPE_COST: Duration = Duration::from_millis(10);

/// The HTTP response to a failed probe, with the reason as its body.
type ProbeFailure = (StatusCode, String);

fn unavailable(why: impl std::fmt::Display) -> ProbeFailure {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{why}\n"))
}

async fn ask<T>(call: impl Future<Output = Result<T, Error>>) -> Result<T, ProbeFailure> {
    let answer = tokio::time::timeout(STATUS_TIMEOUT, call).await;
    answer.map_err(|_| unavailable("the node does not answer"))?.map_err(unavailable)
}

/// Nobody has a token at this port, so every request waits for its turn.
async fn in_turn(State(connections): State<Connections>, request: Request, next: Next) -> Response {
    let cost = if request.uri().path() == "/metrics" { SCRAPE_COST } else { PROBE_COST };
    connections.take_turn(cost).await;
    next.run(request).await
}

/// Answers the health checks and the scrapes of a node.
#[derive(Clone)]
pub(super) struct Monitor {
    node: Transport,
    /// Wakes the watchers of the health service, which then ask the node again.
    may_have_changed: watch::Sender<()>,
}

impl Monitor {
    pub(super) fn new(node: Transport) -> Self {
        Self { node, may_have_changed: watch::Sender::default() }
    }

    /// Keeps the health service's watchers up to date, until the node stops.
    pub(super) async fn follow(self) {
        // If the subscription is cut off for being slow, subscribe again.
        while let Ok(mut events) = self.node.subscribe_to_health().await {
            self.may_have_changed.send_replace(());
            while events.next().await.is_ok() {
                self.may_have_changed.send_replace(());
            }
        }
        self.may_have_changed.send_replace(());
    }

    /// Serves `/metrics`, `/livez`, `/readyz` and `/ready` until the node stops.
    pub(super) async fn serve_http(self, listener: Listener) {
        let node = self.node.clone();
        let routes = Router::new()
            .route("/metrics", get(async |State(it): State<Self>| it.scrape().await))
            .route("/livez", get(async |State(it): State<Self>| it.liveness().await))
            .route("/readyz", get(async |State(it): State<Self>| it.currency().await))
            .route("/ready", get(async |State(it): State<Self>| it.readiness().await))
            .layer(from_fn_with_state(listener.connections.clone(), in_turn))
            .with_state(self);
        let stopped = async move { node.stopped().await };
        if let Err(error) = axum::serve(listener, routes).with_graceful_shutdown(stopped).await {
            tracing::error!(%error, "the metrics server has failed");
        }
    }

    async fn health(&self, service: &str) -> Result<HealthCheckResponse, Status> {
        let probe = match service {
            "" => self.liveness().await,
            SERVICE_NAME => self.currency().await,
            "ready" => self.readiness().await,
            _ => return Err(Status::not_found("service not registered")),
        };
        let status = if probe.is_ok() { ServingStatus::Serving } else { ServingStatus::NotServing };
        Ok(HealthCheckResponse { status: status.into() })
    }

    async fn liveness(&self) -> Result<&'static str, ProbeFailure> {
        ask(self.node.status()).await.map(|_| "live\n")
    }

    async fn readiness(&self) -> Result<&'static str, ProbeFailure> {
        self.status_if_disk_works().await?.readiness.map(|()| "ready\n").map_err(unavailable)
    }

    async fn currency(&self) -> Result<&'static str, ProbeFailure> {
        let status = self.status_if_disk_works().await?;
        match (status.currency, status.readiness) {
            (Ok(()), _) => Ok("current\n"),
            (Err(_), Err(why)) => Err(unavailable(why)),
            (Err(why), Ok(())) => Err(unavailable(why)),
        }
    }

    async fn status_if_disk_works(&self) -> Result<kestrel_node::Status, ProbeFailure> {
        match ask(self.node.status()).await? {
            status if status.disk_fault => Err(unavailable("writes to the disk are failing")),
            status => Ok(status),
        }
    }

    async fn scrape(&self) -> Result<impl IntoResponse + use<>, ProbeFailure> {
        let node = &self.node;
        // These come first, so that the figures which follow include every event that is counted.
        let stats = ask(node.stats()).await?;
        let (status, peers) = tokio::try_join!(ask(node.status()), ask(node.peers()))?;
        let messages =
            kestrel_messages::Messenger::of(node).map(|it| it.stats()).unwrap_or_default();
        let page = metrics::page(&status, &stats, &peers, &messages);
        Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], page))
    }
}

#[tonic::async_trait]
impl Health for Monitor {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        request: tonic::Request<HealthCheckRequest>,
    ) -> Result<tonic::Response<HealthCheckResponse>, Status> {
        self.health(&request.get_ref().service).await.map(tonic::Response::new)
    }

    async fn watch(
        &self,
        request: tonic::Request<HealthCheckRequest>,
    ) -> Result<tonic::Response<Self::WatchStream>, Status> {
        let (service, wakes) = (request.into_inner().service, self.may_have_changed.subscribe());
        let first = self.health(&service).await?;
        let state = (self.clone(), service, wakes, first);
        let changes = stream::try_unfold(state, async |(monitor, service, mut wakes, told)| {
            loop {
                // A packet thread that is stuck sends no event.
                let _ = tokio::time::timeout(STATUS_TIMEOUT, wakes.changed()).await;
                let health = monitor.health(&service).await?;
                if health != told {
                    return Ok(Some((health, (monitor, service, wakes, health))));
                }
            }
        });
        Ok(tonic::Response::new(stream::iter([Ok(first)]).chain(changes).boxed()))
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::{Arc, Barrier};
    use std::task::{Context, Wake, Waker};
    use std::time::UNIX_EPOCH;

    use kestrel_node::{Cluster, ClusterId, Config, Node, Validator, ValidatorFile};
    use kestrel_protocol::{Event, ScheduleKind};
    use kestrel_shred::Slot;

    use super::*;

    fn sole_validator(folder: &std::path::Path, schedule: ScheduleKind) -> Node {
        let key = kestrel_node::generate_key();
        let me = Validator::new(key.public(), 1, "127.0.0.1:1".parse().unwrap());
        let genesis_unix_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let file = ValidatorFile::new(ClusterId([7; 32]), genesis_unix_ms, vec![me]);
        let cluster = Cluster::new(ValidatorFile { schedule, ..file }).unwrap();
        let mut config = Config::new(cluster, key, folder.join("data"));
        Node::format(&config).unwrap();
        config.bind = "127.0.0.1:0".parse().ok();
        Node::start(config).unwrap()
    }

    async fn text(scraped: Result<impl IntoResponse, ProbeFailure>) -> String {
        let body = scraped.unwrap().into_response().into_body();
        let page = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        String::from_utf8_lossy(&page).into_owned()
    }

    /// Runs `work` while the packet thread is held, in the waker of a call that it has answered.
    fn while_held<T>(node: &Node, work: impl FnOnce() -> T) -> T {
        struct Gate(Barrier);
        impl Wake for Gate {
            fn wake(self: Arc<Self>) {
                self.0.wait();
                self.0.wait();
            }
        }
        let gate = Arc::new(Gate(Barrier::new(2)));
        let waker = Waker::from(gate.clone());
        let mut call = Box::pin(tokio::task::unconstrained(node.status()));
        while call.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
            call.set(tokio::task::unconstrained(node.status()));
        }
        gate.0.wait();
        let result = work();
        gate.0.wait();
        result
    }

    // Bug 294.
    #[tokio::test]
    async fn a_burst_of_events_neither_cuts_off_the_monitor_nor_goes_uncounted() {
        let folder = tempfile::tempdir().unwrap();
        let node = sole_validator(folder.path(), ScheduleKind::Consensus);
        node.allow_signing_from(Slot(0)).await.unwrap();
        node.set_last_root(None).await.unwrap();
        node.ready().await.unwrap();
        let monitor = Monitor::new(node.clone().into());

        // The monitor subscribes, and then gets no time until the root has passed 5,000 empty slots.
        let mut follow = Box::pin(monitor.clone().follow());
        assert!(follow.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        for slot in 0..=5000 {
            node.open_slot(Slot(slot), node.key()).await.unwrap();
        }
        let block = node.publish(Slot(5000), None, "a block").await.unwrap();
        node.set_root(block).await.unwrap();
        tokio::spawn(follow);

        for tries in 0.. {
            let page = text(monitor.scrape().await).await;
            assert!(page.contains("\nkestrel_subscribers_cut_off_total 0\n"), "it was cut off");
            if page.contains("\nkestrel_missing_slots_total 5000\n") {
                break;
            }
            assert!(tries < 3000, "{page}");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        node.shutdown().await;
    }

    #[tokio::test]
    async fn a_page_counts_no_block_that_its_other_figures_lack() {
        let folder = tempfile::tempdir().unwrap();
        let node = sole_validator(folder.path(), ScheduleKind::Clock);
        node.set_last_root(None).await.unwrap();
        node.ready().await.unwrap();
        let mut events = node.subscribe(None).await.unwrap();
        let monitor = Monitor::new(node.clone().into());

        node.allow_signing_from(Slot(0)).await.unwrap();
        // A block completes after a scrape's first question, and before it has seen the answer.
        let mut scrape = pin!(monitor.scrape());
        let cx = &mut Context::from_waker(Waker::noop());
        assert!(while_held(&node, || scrape.as_mut().poll(cx).is_pending()));
        let next_slot = async || node.status().await.unwrap().next_leader_slots[1];
        while node.publish(next_slot().await, None, "a block").await.is_err() {}
        while !matches!(events.next().await.unwrap().event, Event::Connected(_)) {}

        let page = text(scrape.await).await;
        let tip = node.status().await.unwrap().tip.unwrap().slot.0;
        assert!(page.contains(&format!("\nkestrel_tip_slot {tip}\n")), "{page}");
        assert!(page.contains("\nkestrel_complete_blocks_total 0\n"), "{page}");
        assert!(page.contains("\nkestrel_completion_delay_seconds_count 0\n"), "{page}");

        let page = text(monitor.scrape().await).await;
        assert!(page.contains("\nkestrel_complete_blocks_total 1\n"), "{page}");
        assert!(page.contains("\nkestrel_completion_delay_seconds_count 1\n"), "{page}");
        node.shutdown().await;
    }
}
