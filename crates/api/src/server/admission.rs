//! The middleware in front of every gRPC call, health and reflection included. It counts the call
//! against its connection before any of the call's messages is read.

use axum::body::Body;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use http_body_util::{BodyExt, Limited};
use tonic::Status;
use tonic::metadata::MetadataMap;
use tonic::service::Routes;
use tonic::transport::server::TlsConnectInfo;

use super::connections::{ConnectionId, Connections};
use super::options::Access;

/// The most that a call without the token may send. Only calls that change the node need more, and
/// the node would otherwise buffer a whole message before it could refuse the call.
const MAX_ANONYMOUS_REQUEST_BYTES: usize = 64 << 10;

/// Puts the middleware in front of `routes`.
pub(super) fn guard(routes: Routes, connections: Connections, access: Access) -> Routes {
    routes.into_axum_router().layer(from_fn_with_state((connections, access), admit)).into()
}

async fn admit(
    State((connections, access)): State<(Connections, Access)>,
    mut request: Request,
    next: Next,
) -> Response {
    let is_trusted = access.trusts(&MetadataMap::from_headers(request.headers().clone()));
    let call = match connections.begin_call(connection_of(&request), is_trusted) {
        Ok(call) => call,
        Err(why) => return Status::resource_exhausted(why.to_string()).into_http(),
    };
    if !is_trusted {
        request = request.map(|body| Body::new(Limited::new(body, MAX_ANONYMOUS_REQUEST_BYTES)));
    }
    // A streamed answer outlives this function, so the response's body keeps the call open.
    let keep_open = move |frame| {
        let _held_until_the_body_is_dropped = &call;
        frame
    };
    next.run(request).await.map(|body| Body::new(body.map_frame(keep_open)))
}

fn connection_of(request: &Request) -> ConnectionId {
    let extensions = request.extensions();
    let over_tls = extensions.get::<TlsConnectInfo<ConnectionId>>().map(TlsConnectInfo::get_ref);
    *over_tls.or(extensions.get()).expect("tonic gives every request its connection's id")
}
