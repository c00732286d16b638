//! An HTTP client that takes only a listing as the answer to a request for one.
//!
//! `object_store` reads any well-formed document as a listing, so a proxy's web page would pass for an empty directory.

use futures_util::future::BoxFuture;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

/// A listing has one of these elements. Not every service that imitates S3 gives the root its usual name.
const ELEMENTS: [&str; 3] = ["ListBucketResult", "ListObjectsV2", "IsTruncated"];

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
        let response = self.0.execute(request).await?;
        if !wants_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        if !ELEMENTS.iter().any(|it| text.contains(it)) {
            let cause = std::io::Error::other("the answer is not a listing of a bucket");
            // The request is repeated after an error of this kind.
            return Err(HttpError::new(HttpErrorKind::Interrupted, cause));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

impl HttpService for Client {
    fn call<'a: 'b, 'b>(
        &'a self,
        request: HttpRequest,
    ) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
        Box::pin(self.execute(request))
    }
}
