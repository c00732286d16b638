//! The table of peers, through the command and the metrics.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::devnet::*;
use crate::operating::http_get;

#[tokio::test]
async fn a_validator_and_a_follower_see_each_other_and_the_follower_sees_it_die() {
    let (mut net, clients) = Devnet::with_followers(1, 0, 1).launch().await;
    let (validator, follower) = (&clients[0], &clients[1]);
    let key = validator.status().await.unwrap().key;
    eventually(async || validator.peers().await.unwrap().followers.pop().filter(|it| it.has_feed))
        .await;
    eventually(async || follower.peers().await.unwrap().upstreams[0].contact.round_trip).await;
    net.at(0, "peers").says(0, "FOLLOWER");
    net.at(0, "top").says(2, "needs a terminal");

    net.signal(0, Signal::KILL);
    eventually(async || {
        follower.peers().await.unwrap().upstreams[0].contact.is_up.filter(|up| !up)
    })
    .await;
    net.at(1, "peers").says(0, "down");
    let table: Value = serde_json::from_str(&net.at(1, "peers --json").ok()).unwrap();
    let (upstream, member) = (&table["upstreams"][0], &table["members"][0]);
    assert_eq!([&upstream["key"], &upstream["up"]], [&json!(key), &json!(false)]);
    // A follower probes no member, and sees no report.
    assert_eq!(
        [&member["key"], &member["up"], &member["demoted"]],
        [&json!(key), &Value::Null, &Value::Null]
    );
    let metrics = http_get(net.port + 3, "/metrics");
    assert!(
        metrics.contains("\nkestrel_members_down 0") && metrics.contains("\nkestrel_demoted NaN")
    );
}
