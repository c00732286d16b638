//! An HTTP client that takes only answers which a bucket would give.
//!
//! `object_store` reads any well-formed document as a listing, any body as an object and any 404 as an absent one.
//! So a proxy's web page would pass for an empty directory, or for a damaged or lost object.

use std::error::Error;
use std::fmt;

use futures_util::future::BoxFuture;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

/// A listing has one of these elements. Not every service that imitates S3 gives the root its usual name.
const ELEMENTS: [&str; 3] = ["ListBucketResult", "ListObjectsV2", "IsTruncated"];

/// The cause of the error for any other answer.
#[derive(Debug)]
struct NotFromABucket;

impl fmt::Display for NotFromABucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the answer is not one that a bucket gives")
    }
}

impl Error for NotFromABucket {}

/// Whether this client has refused the answer.
pub fn is_refused(error: &object_store::Error) -> bool {
    std::iter::successors(error.source(), |&it| it.source()).any(|it| it.is::<NotFromABucket>())
}

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Client(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Client(HttpClient);

impl Client {
    async fn execute(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let wants_listing = query.split('&').any(|it| it.starts_with("list-type="));
        let (is_get, range) = (request.method() == "GET", request.headers().get("range").cloned());
        let may_be_whole = range
            .as_ref()
            .is_some_and(|it| it.as_bytes().starts_with(b"bytes=0-") && it != "bytes=0-0");
        let response = self.0.execute(request).await?;
        let marks: &[&str] = match response.status().as_u16() {
            200..300 if wants_listing => &ELEMENTS,
            // Some buckets answer so if the range has the whole object. The caller then asks for it in parts.
            200 if may_be_whole => {
                return Err(HttpError::new(HttpErrorKind::Unknown, NotFromABucket));
            }
            200 if range.is_some() => return Err(not_from_a_bucket()),
            404 if is_get => &["<Code>"],
            _ => return Ok(response),
        };
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        if !marks.iter().any(|it| text.contains(it)) {
            return Err(not_from_a_bucket());
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// The request is repeated after an error of this kind.
fn not_from_a_bucket() -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, NotFromABucket)
}

impl HttpService for Client {
    fn call<'a: 'b, 'b>(
        &'a self,
        request: HttpRequest,
    ) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
        Box::pin(self.execute(request))
    }
}
