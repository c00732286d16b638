//! The client's connection, which reports its own failures as `UNAVAILABLE`.

use std::error::Error;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use http_body_util::BodyExt;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::transport::Channel;
use tonic::{Code, Status};

#[derive(Clone, Debug)]
pub(super) struct Connection(pub(super) Channel);

impl Service<http::Request<Body>> for Connection {
    type Response = http::Response<Body>;
    type Error = Status;
    type Future = BoxFuture<'static, Result<Self::Response, Status>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Status>> {
        self.0.poll_ready(context).map_err(broken)
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let response = self.0.call(request);
        Box::pin(async move {
            Ok(response.await.map_err(broken)?.map(|body| Body::new(body.map_err(broken))))
        })
    }
}

/// The transport has many codes for a connection that breaks. The node's own answers never pass here.
fn broken(error: impl Error + Send + Sync + 'static) -> Status {
    let status = Status::from_error(Box::new(error));
    if status.code() == Code::Unavailable {
        return status;
    }
    let why = format!("the connection to the node has failed: {}", status.message());
    let mut unavailable = Status::unavailable(why);
    unavailable.set_source(Arc::new(status));
    unavailable
}
