//! The middleware in front of every gRPC call, health and reflection included. It counts the call
//! against its connection before any of the call's messages is read.
//!
//! A call without the token also waits in the listener's line, as does each part of its answer, and it
//! counts as open until the last byte of that answer has been written to the socket.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::BoxError;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::Response;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use http_body_util::{BodyExt, BodyStream, LengthLimitError, Limited, StreamBody};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::metadata::MetadataMap;
use tonic::service::Routes;
use tonic::transport::server::TlsConnectInfo;
use tonic::{Extensions, Status};

use super::connections::{ConnectionId, Connections, Held, Overloaded};
use super::messages::mark_if_refused;
use super::options::Access;
use super::refusal::no_block;
use crate::client::RETRY_AFTER_KEY;

/// When to send a message again that its connection had no place for. A cancelled call frees its place a moment late.
const RETRY_AFTER_MS: u32 = 20;

/// The most that a call without the token may send. Only calls that change the node need more, and
/// the node would otherwise buffer a whole message before it could refuse the call.
const MAX_ANONYMOUS_REQUEST_BYTES: usize = 64 << 10;

/// The most frames of such a request that may wait to be read. The rest of it is dropped.
const MAX_UNREAD_FRAMES: usize = 128;

/// What a frame of an answer takes in memory besides its bytes, and what it takes to send it.
const FRAME_OVERHEAD_BYTES: usize = 512;
const FRAME_COST: Duration = Duration::from_micros(100);

/// What a call without the token is charged. The times are some times what the work takes, on whichever
/// of the node's threads does it.
#[derive(Clone, Copy)]
struct Price {
    /// The places that it takes among the open calls. A place stands for half a megabyte.
    places: usize,
    call: Duration,
    /// The time for each byte of its answer.
    byte: Duration,
}

impl Price {
    fn of(path: &str) -> Self {
        let (places, call_ms, byte_ns) = match path.rsplit('/').next() {
            // It reads two runs of 1 MiB ahead.
            Some("GetBlock" | "GetBlocks") => (5, 5, 5),
            // These two have a queue of events.
            Some("StreamBytes") => (2, 1, 5),
            Some("Subscribe") => (2, 10, 200),
            Some("ListForks" | "ListPeers" | "ListProofs" | "GetLeaders") => (1, 10, 50),
            Some("GetStatus" | "Check" | "Watch") => (1, 2, 50),
            _ => (1, 1, 50),
        };
        Self { places, call: Duration::from_millis(call_ms), byte: Duration::from_nanos(byte_ns) }
    }
}

/// Marks an `AwaitBlock` beyond its connection's limit. It is answered only if the block is there.
#[derive(Clone)]
pub(super) struct MayNotWait;

/// Whether a call stays open until something happens, however promptly its client reads.
fn waits(path: &str) -> bool {
    matches!(
        path.rsplit('/').next(),
        Some(
            "AwaitBlock"
                | "Subscribe"
                | "StreamBytes"
                | "StreamVotes"
                | "StreamBlocks"
                | "FetchBlock"
                | "Watch"
                | "Listen"
                | "SendMessage"
                | "SendToLeaders"
                | "Ask"
        )
    )
}

/// Puts the middleware in front of `routes`.
pub(super) fn guard(routes: Routes, connections: Connections, access: Access) -> Routes {
    let router = routes.into_axum_router().layer(from_fn_with_state((connections, access), admit));
    router.layer(from_fn(mark_undelivered)).into()
}

fn sends_message(path: &str) -> bool {
    matches!(path.rsplit('/').next(), Some("SendMessage" | "SendToLeaders" | "Ask"))
}

async fn mark_undelivered(request: Request, next: Next) -> Response {
    let is_message = sends_message(request.uri().path());
    let mut answer = next.run(request).await;
    if is_message {
        mark_if_refused(answer.headers_mut());
    }
    answer
}

async fn admit(
    State((connections, access)): State<(Connections, Access)>,
    mut request: Request,
    next: Next,
) -> Response {
    let is_trusted = access.trusts(&MetadataMap::from_headers(request.headers().clone()));
    let price = Price::of(request.uri().path());
    let places = if is_trusted { waits(request.uri().path()).into() } else { price.places };
    let call = match connections.begin_call(connection_of(request.extensions()), is_trusted, places)
    {
        Ok(call) => call,
        Err(Overloaded::WaitingCalls) if request.uri().path().ends_with("/AwaitBlock") => {
            request.extensions_mut().insert(MayNotWait);
            return next.run(request).await;
        }
        Err(why @ Overloaded::WaitingCalls) if sends_message(request.uri().path()) => {
            let mut refusal = no_block(Status::resource_exhausted(why.to_string()));
            refusal.metadata_mut().insert(RETRY_AFTER_KEY, RETRY_AFTER_MS.into());
            return refusal.into_http();
        }
        Err(why) => return no_block(Status::resource_exhausted(why.to_string())).into_http(),
    };
    // Only this service stops reading a request for as long as its client leaves the answers unread.
    let is_reflection = request.uri().path().ends_with("/ServerReflectionInfo");
    let is_cut = Arc::new(AtomicBool::new(false));
    if is_reflection || !is_trusted {
        request = request.map(|body| read_ahead(body, is_cut.clone()));
    }
    let run = async move |request| {
        let answer = next.run(request).await;
        if is_reflection { answer.map(|body| fail_if_cut(body, is_cut)) } else { answer }
    };
    if is_trusted {
        let keep_open = move |frame| {
            let _open = &call;
            frame
        };
        return run(request).await.map(|answer| Body::new(answer.map_frame(keep_open)));
    }
    let call = Arc::new(call);
    // The service counts what an answer holds before it has become frames.
    request.extensions_mut().insert(call.clone());
    connections.take_turn(price.call).await;
    run(request).await.map(|answer| meter(answer, connections, call, price))
}

/// Copies a request out of the connection's buffers as it comes, since each frame that waited there
/// could keep a whole buffer alive. The task ends with the request, or once its reader has gone.
fn read_ahead(request: Body, is_cut: Arc<AtomicBool>) -> Body {
    let (sender, frames) = mpsc::channel(MAX_UNREAD_FRAMES);
    let explain = |error: BoxError| match error.is::<LengthLimitError>() {
        true => {
            Status::resource_exhausted("the limit of a call without the token is 64 KiB").into()
        }
        false => error,
    };
    let mut request =
        Limited::new(request, MAX_ANONYMOUS_REQUEST_BYTES).map_err(explain).into_data_stream();
    tokio::spawn(async move {
        let copy = async {
            while let Some(frame) = request.next().await {
                is_cut.fetch_or(frame.is_err() || sender.capacity() == 0, Ordering::SeqCst);
                let sent = sender.try_send(frame.map(|data| Bytes::copy_from_slice(&data)));
                if sent.is_err() || is_cut.load(Ordering::SeqCst) {
                    break;
                }
            }
        };
        tokio::select! {
            () = copy => {}
            () = sender.closed() => {}
        }
    });
    Body::from_stream(ReceiverStream::new(frames))
}

/// Reflection ends with `OK` however its request has ended. This makes that an error if the request was cut short.
fn fail_if_cut(answer: Body, is_cut: Arc<AtomicBool>) -> Body {
    Body::new(answer.map_frame(move |mut frame| {
        if let Some(trailers) = frame.trailers_mut().filter(|_| is_cut.load(Ordering::SeqCst)) {
            let _ =
                Status::resource_exhausted("too many requests in one call").add_header(trailers);
        }
        frame
    }))
}

/// Bytes of an answer that the transport has yet to write. They keep their call open.
struct Unsent {
    data: Bytes,
    _counted: (Arc<Held>, Held),
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Has each frame of `answer` wait for its turn, and counts it until it has been written.
fn meter(answer: Body, connections: Connections, call: Arc<Held>, price: Price) -> Body {
    // A refusal is all in its headers, which must end the stream.
    if answer.is_end_stream() {
        return answer;
    }
    let frames = BodyStream::new(answer).and_then(move |frame| {
        let len = frame.data_ref().map_or(0, Bytes::len);
        let turn = connections.take_turn(FRAME_COST + price.byte * len as u32);
        let frame = frame.map_data(|data| {
            let _counted = (call.clone(), call.hold_unsent(len + FRAME_OVERHEAD_BYTES));
            Bytes::from_owner(Unsent { data, _counted })
        });
        async move {
            turn.await;
            Ok(frame)
        }
    });
    Body::new(StreamBody::new(frames))
}

pub(super) fn connection_of(extensions: &Extensions) -> ConnectionId {
    let over_tls = extensions.get::<TlsConnectInfo<ConnectionId>>().map(TlsConnectInfo::get_ref);
    *over_tls.or(extensions.get()).expect("tonic gives every request its connection's id")
}
