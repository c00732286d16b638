//! SIGHUP.

use kestrel_api::{Client, Code};

use crate::devnet::*;
use crate::followers::{by_name, fed, follow, key, publish_until_pushed};

const CONFIG: &str = "node-0/node.toml";
const RELOADED: &str = "reloaded the config";

/// Sends SIGHUP, and waits until the log has `outcome` once more.
async fn reload(net: &Devnet, node: u16, outcome: &str) {
    let count = || net.text(&format!("node-{node}/log")).matches(outcome).count();
    let before = count();
    net.hang_up(node);
    eventually(async || (count() > before).then_some(())).await;
}

#[tokio::test]
async fn a_follower_is_allowed_moved_and_refused_without_a_restart() {
    let mut net = Devnet::with_followers(2, 0, 1);
    net.edit(CONFIG, "anyone_up_to = 1", "keys = []");
    follow(&net, 2, &[by_name(&net, 0)], "");
    (0..3).for_each(|node| net.start(node));
    let (leader, other, follower) = (net.ready(0).await, net.ready(1).await, net.up(2).await);
    let mut chain = Vec::new();
    net.logs(0, "does not allow the follower").await;

    net.edit(CONFIG, "keys = []", &format!("keys = ['{}']", key(&net, 2)));
    reload(&net, 0, RELOADED).await;
    fed(&follower, key(&net, 0), 1).await;
    publish_until_pushed(&leader, &follower, &mut chain).await;

    follow(&net, 2, &[by_name(&net, 1)], "");
    reload(&net, 2, RELOADED).await;
    fed(&follower, key(&net, 1), 1).await;
    eventually(async || (leader.status().await.unwrap().feed.followers == 0).then_some(())).await;
    publish_until_pushed(&leader, &follower, &mut chain).await;

    net.edit("node-1/node.toml", "anyone_up_to = 1", "");
    reload(&net, 1, RELOADED).await;
    assert_eq!(other.status().await.unwrap().feed.followers, 0);
    assert!((0..3).all(|node| !net.text(&format!("node-{node}/log")).contains("needs a restart")));
}

#[tokio::test]
async fn a_new_token_ends_the_old_one_and_its_open_calls() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let (old, mut events) = (net.target(0), clients[0].subscribe(None).await.unwrap());
    reload(&net, 0, RELOADED).await;
    let block = publish(&clients[0], None, b"block").await;
    wait_for(&mut events, |it| matches!(it, kestrel_api::client::Event::Complete { .. })).await;

    net.write("node-0/api.token", "another-token-of-some-length");
    reload(&net, 0, RELOADED).await;
    patiently(async { while events.next().await.is_ok() {} }).await;
    let refusal = Client::connect(&old).await.unwrap().set_root(block).await.unwrap_err();
    assert_eq!(refusal.code(), Code::Unauthenticated);
    net.up(0).await.set_root(block).await.unwrap();
}

#[tokio::test]
async fn a_new_certificate_is_served_once_its_key_is_there_too() {
    let mut net = Devnet::init(1, 0);
    let [old, new] = ["old.crt", "new.crt"].map(|name| {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        net.write(name, identity.cert.pem());
        identity.signing_key.serialize_pem()
    });
    let tls = "[api]\ntls_certificate_file = '../old.crt'\ntls_key_file = 'tls.key'";
    net.edit(CONFIG, "[api]", tls);
    net.write("node-0/tls.key", old);
    net.start(0);
    net.at(0, "set-root --none --wait 90").ok();
    net.at(0, "status --wait 90").ok();
    let status = |ca| net.run(&format!("status --api {} --ca-file {ca}", net.target(0).address));

    net.edit(CONFIG, "old.crt", "new.crt");
    reload(&net, 0, "cannot use the TLS certificate and key").await;
    status("old.crt").ok();
    net.write("node-0/tls.key", new);
    reload(&net, 0, RELOADED).await;
    status("new.crt").ok();
    assert!(status("old.crt").mentions("error"));

    net.edit(CONFIG, "tls_", "# tls_");
    reload(&net, 0, "TLS on or off needs a restart").await;
    status("new.crt").ok();
}

#[tokio::test]
async fn a_bad_file_changes_nothing_and_what_needs_a_restart_is_named() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let (config, token) = (net.text(CONFIG), net.text("node-0/api.token"));
    let config = format!("cache_bytes = '1MB'\n{config}\n[log]\nlevel = 'debug'");
    net.write(CONFIG, format!("colour = 1\n{config}"));
    net.write("node-0/api.token", "another-token-of-some-length");
    reload(&net, 0, "unknown field `colour`").await;
    net.write(CONFIG, config);
    net.write("node-0/api.token", "short");
    reload(&net, 0, "the old settings stay: token_file").await;
    let block = publish(&clients[0], None, b"block").await;
    assert!(!net.text("node-0/log").contains("DEBUG"));

    net.write("node-0/api.token", token);
    net.edit("validators.toml", "stake = 1000", "stake = 2000");
    reload(&net, 0, RELOADED).await;
    let log = net.text("node-0/log");
    let named = log.lines().filter(|it| it.contains("needs a restart"));
    let named = Vec::from_iter(named.filter_map(|line| line.split('`').nth(1)));
    assert_eq!(named, ["cache_bytes", "validator_file"]);
    clients[0].set_root(block).await.unwrap();
    net.logs(0, "DEBUG").await;
}

// Bug 718.
#[tokio::test]
async fn the_units_reload_fails_if_the_config_is_refused() {
    let unit = std::fs::read_to_string("../../deploy/kestrel.service").unwrap();
    let line = unit.lines().find_map(|it| it.strip_prefix("ExecReload=")).unwrap();
    let line = format!("export MAINPID=$(cat pid); {}", line.replace("$$", "$").replace("%%", "%"));
    let mut net = Devnet::init(1, 0);
    let dir = net.path("node-0");
    let shell = |line: &str| {
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", line, env!("CARGO_BIN_EXE_kestrel")]);
        shell.current_dir(&dir).env("RUNTIME_DIRECTORY", &dir);
        shell
    };
    net.start_as(0, &mut shell(r#"echo $$ >pid; exec "$0" node --config node.toml"#));
    net.up(0).await;
    Ran::of(&mut shell(&line)).ok();
    net.write("node-0/api.token", "short");
    Ran::of(&mut shell(&line)).says(1, "");
}

// Bug 840.
#[tokio::test]
async fn a_command_trusts_the_nodes_own_certificate_or_its_authority_and_no_other() {
    let mut net = Devnet::init(1, 0);
    let key = || rcgen::KeyPair::generate().unwrap();
    let mut params = rcgen::CertificateParams::default();
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let authority = rcgen::CertifiedIssuer::self_signed(params, key()).unwrap();
    net.write("authority", authority.pem());
    for name in ["node-0/tls", "sibling"] {
        let (key, params) = (key(), rcgen::CertificateParams::new(["localhost".into()]).unwrap());
        net.write(name, params.signed_by(&key, &authority).unwrap().pem());
        net.write(&format!("{name}.key"), key.serialize_pem());
    }
    net.edit(CONFIG, "[api]", "[api]\ntls_certificate_file = 'tls'\ntls_key_file = 'tls.key'");
    net.start(0);
    net.logs(0, "serving the API").await;
    net.at(0, "status").ok();
    let by_name = format!("status --api localhost:{} --ca-file", net.port);
    net.run(&format!("{by_name} authority")).ok();
    net.run(&format!("{by_name} sibling")).says(2, "certificate");
    net.at(0, "status --ca-file authority").says(2, "certificate");
}

// Bug 3306.
#[tokio::test]
async fn a_reload_takes_nothing_from_a_config_that_would_not_start() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    net.write(CONFIG, format!("max_datagram_bytes = 9000\n{}", net.text(CONFIG)));
    net.write("node-0/api.token", "another-token-of-some-length");
    reload(&net, 0, "max_datagram_bytes").await;
    clients[0].allow_signing_from(kestrel_node::Slot(0)).await.unwrap();
}
