//! Calls that must end with their answer, whatever their client does.

use kestrel_api::Code;
use kestrel_api::proto::publish_request::{Begin, Part};
use kestrel_api::proto::{PublishRequest, turbine_client::TurbineClient};
use tokio_stream::StreamExt;

use crate::devnet::*;

#[tokio::test]
async fn a_publish_whose_client_stalls_ends_when_its_block_fails() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let begin = Begin { slot: own_slot(&clients[0]).await.0, parent: None };
    let parts = [Part::Begin(begin), Part::Data(random_bytes(300_000).into())];
    let parts = tokio_stream::iter(parts).chain(tokio_stream::pending());
    let mut request = tonic::Request::new(parts.map(|part| PublishRequest { part: Some(part) }));
    net.target(0).token.unwrap().attach_to(request.metadata_mut());
    let mut stub = TurbineClient::new(clients[0].channel());
    let failure = patiently(stub.publish(request)).await.unwrap_err();
    assert_eq!(failure.code(), Code::FailedPrecondition, "{failure}");
}
