//! What an operator sees: errors, health, metrics, logs, the doctor, and stopping.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use kestrel_api::{Client, Code};
use kestrel_node::{BlockRef, Slot};
use rustix::process::Signal;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;

use crate::devnet::*;

const CONFIG: &str = "node-0/node.toml";

pub fn http_get(port: u16, path: &str) -> String {
    let mut stream = TcpStream::connect(("127.0.0.1", port)).unwrap();
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

async fn health(client: &Client, service: &str) -> ServingStatus {
    let request = HealthCheckRequest { service: service.into() };
    HealthClient::new(client.channel()).check(request).await.unwrap().get_ref().status()
}

#[test]
fn a_bad_config_is_refused_with_the_file_and_the_cause() {
    let net = Devnet::init(1, 0);
    for (file, good, bad, complaint) in [
        (CONFIG, "data_dir", "data_folder", "unknown field `data_folder`"),
        (CONFIG, "[\"127.0.0.1", "[\"http://localhost", "write HOST:PORT"),
        (CONFIG, "\"node.key", "\"absent.key", "key_file: node-0/absent.key"),
        (CONFIG, "\"api.token", "\"node.toml", "token_file: node-0/node.toml: a token must be"),
        (CONFIG, "[api]", "[api]\ntls_key_file = \"a\"", "both tls_certificate_file and"),
        ("validators.toml", "stake = 1000", "stake = 0", "validators.toml: no validator has any"),
    ] {
        net.edit(file, good, bad);
        net.at(0, "node").says(2, complaint);
        net.edit(file, bad, good);
    }
    net.at(0, "status").says(2, "cannot reach a node at 127.0.0.1");
}

#[test]
fn keys_are_private_and_never_overwritten() {
    let net = Devnet::init(1, 0);
    let public = net.run("keygen new.key").ok();
    net.run("keygen new.key").says(2, "never overwritten");
    net.run("init .").says(2, "never overwritten");
    assert_eq!(net.run("keygen new.key --show").ok(), public);
    for secret in ["new.key", "node-0/node.key", "node-0/api.token"] {
        assert_eq!(net.path(secret).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[tokio::test]
async fn a_node_is_live_at_once_ready_once_given_the_root_and_current_while_that_is_recent() {
    let mut net = Devnet::init(3, 0);
    fs::remove_dir_all(net.path("node-0/node.key.launch")).unwrap();
    net.start(0);
    let (client, http) = (net.up(0).await, net.port + 3);
    assert_eq!(health(&client, "").await, ServingStatus::Serving);
    assert_eq!(health(&client, "ready").await, ServingStatus::NotServing);
    assert_eq!(health(&client, "kestrel.v1.Turbine").await, ServingStatus::NotServing);
    assert!(http_get(http, "/livez").contains(" 200 "));
    for answer in ["/readyz", "/ready"].map(|path| http_get(http, path)) {
        assert!(answer.contains(" 503 ") && answer.contains("kestrel set-root --none"), "{answer}");
    }
    assert_eq!(client.block(Slot(5), None).await.unwrap_err().code(), Code::Unavailable);
    net.at(0, "status --wait 0").says(1, "not ready: the node");

    (1..3).for_each(|node| net.start(node));
    net.at(0, "set-root --none").ok();
    client.allow_signing_from(Slot(0)).await.unwrap();
    net.at(0, "status --wait 0").says(0, "ready, but not current");
    net.at(0, "status --wait 0 --current").says(1, "name each block that becomes final");
    assert!(http_get(http, "/readyz").contains(" 503 "));

    // Only a root says that a slot has no block.
    assert_eq!(client.block(Slot(0), None).await.unwrap_err().code(), Code::Unavailable);
    let serving = async || health(&client, "kestrel.v1.Turbine").await == ServingStatus::Serving;
    eventually(async || {
        let tip = client.status().await.unwrap().tip;
        client.set_root(publish(&client, tip, b"a block").await).await.unwrap();
        (serving().await && http_get(http, "/readyz").contains(" 200 ")).then_some(())
    })
    .await;
    assert_eq!(client.block(Slot(0), None).await.unwrap_err().code(), Code::NotFound);

    (1..3).for_each(|node| _ = net.signal(node, Signal::KILL));
    eventually(async || (!serving().await).then_some(())).await;
    assert!(http_get(http, "/readyz").contains("older than max_root_age"));
    assert!(http_get(http, "/metrics").contains("\nkestrel_current 0\n"));
    assert!(http_get(http, "/ready").contains(" 200 "));
    assert_eq!(health(&client, "ready").await, ServingStatus::Serving);
}

#[tokio::test]
async fn the_greatest_age_of_a_root_is_a_setting_that_must_exceed_a_slot() {
    let mut net = Devnet::init(1, 0);
    net.edit("node-0/node.toml", "data_dir =", "max_root_age_ms = 400\ndata_dir =");
    net.at(0, "node").says(2, "max_root_age must be longer than a slot");
    net.edit("node-0/node.toml", "= 400", "= 30000");
    net.start(0);
    assert_eq!(net.up(0).await.status().await.unwrap().max_root_age.as_secs(), 30);
}

#[tokio::test]
async fn a_health_check_that_waited_for_a_paused_node_is_not_answered_from_before_the_pause() {
    let (mut net, clients) = Devnet::init(3, 0).launch().await;
    let request = HealthCheckRequest { service: "kestrel.v1.Turbine".into() };
    let mut stub = HealthClient::new(clients[0].channel());
    let mut changes = stub.watch(request).await.unwrap().into_inner();
    let mut change_to = async |wanted| {
        patiently(async { while changes.message().await.unwrap().unwrap().status() != wanted {} })
            .await
    };
    eventually(async || {
        let tip = clients[0].status().await.unwrap().tip;
        clients[0].set_root(publish(&clients[0], tip, b"a block").await).await.unwrap();
        clients[0].status().await.unwrap().current.then_some(())
    })
    .await;
    change_to(ServingStatus::Serving).await;
    net.pause(0).await;
    (1..3).for_each(|node| _ = net.signal(node, Signal::KILL));
    let resume = async {
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
        net.resume(0);
    };
    let (answer, ()) = tokio::join!(health(&clients[0], "kestrel.v1.Turbine"), resume);
    assert_eq!(answer, ServingStatus::NotServing);
    change_to(ServingStatus::NotServing).await;
}

#[tokio::test]
async fn a_config_on_the_command_line_names_the_node_whatever_the_environment_says() {
    let (net, clients) = Devnet::init(2, 0).launch().await;
    let block = publish(&clients[0], None, b"a block").await;
    let run = |line: &str| {
        let mut command = net.command(line);
        command.env("KESTREL_API", net.target(0).address);
        command.env("KESTREL_CONFIG", CONFIG).env("KESTREL_TOKEN_FILE", "node-0/api.token");
        Ran::of(&mut command).ok()
    };
    let root = async |node: usize| clients[node].status().await.unwrap().root;
    run(&format!("set-root {} --wait 60 --config node-1/node.toml", block.id));
    assert_eq!((root(0).await, root(1).await), (None, Some(block)));
    run(&format!("set-root {} --wait 60", block.id));
    assert_eq!(root(0).await, Some(block));
}

#[tokio::test]
async fn a_node_tells_its_operator_that_no_peer_sends_a_root() {
    let mut net = Devnet::init(2, 0);
    net.start_logging_to(0, fs::File::create(net.path("unserved.log")).unwrap());
    let client = net.up(0).await;
    assert_eq!(client.status().await.unwrap().unserved_slot, None);
    let root = BlockRef::made_up(Slot(0), 1);
    // The first slot may not have come yet, and the node goes on fetching after the command has given up.
    eventually(async || {
        net.at(0, &format!("set-root --wait 1 {}", root.id));
        client.status().await.unwrap().unserved_slot.map(|slot| assert_eq!(slot, root.slot))
    })
    .await;
    let complaint = "no peer sends the block of slot 0; check the block's id";
    eventually(async || net.text("unserved.log").contains(complaint).then_some(())).await;
    eventually(async || net.at(0, "status").mentions(complaint).then_some(())).await;
}

#[tokio::test]
async fn the_metrics_count_blocks_and_have_all_that_the_alerts_and_the_guide_name() {
    let (net, clients) = Devnet::init(2, 0).launch().await;
    publish(&clients[0], None, b"a block").await;
    let scrape = async || Some(http_get(net.port + 3, "/metrics"));
    let counted = |page: &String| page.contains("\nkestrel_complete_blocks_total 1\n");
    let page = eventually(async || scrape().await.filter(counted)).await;
    assert!(page.contains("\nkestrel_completion_delay_seconds_bucket{le=\"+Inf\"} 1\n"), "{page}");
    assert!(!page.contains("\nkestrel_completion_delay_seconds_sum 0\n"), "{page}");
    assert!(page.contains("\nkestrel_first_wave_zones 1\n"), "{page}");
    net.at(0, "status").says(0, "for each 128 of data, to one zone of 1");

    let alerts = include_str!("../../../../deploy/alerts.yml");
    let guide = include_str!("../../../../docs/operations.md");
    let words = [alerts, guide].map(|text| text.split(|c: char| !c.is_alphanumeric() && c != '_'));
    for name in words.into_iter().flatten().filter(|word| word.starts_with("kestrel_")) {
        assert!(page.contains(&format!("\n{name}")), "there is no metric {name}");
    }
}

#[tokio::test]
async fn standard_tools_can_discover_the_service_by_reflection() {
    let (_net, clients) = Devnet::init(1, 0).launch().await;
    let message_request = Some(MessageRequest::ListServices(String::new()));
    let request = tokio_stream::once(ServerReflectionRequest { message_request, host: "".into() });
    let mut reflection = ServerReflectionClient::new(clients[0].channel());
    let mut answers = reflection.server_reflection_info(request).await.unwrap().into_inner();
    let services = format!("{:?}", answers.message().await.unwrap());
    assert!(services.contains("kestrel.v1.Turbine") && services.contains("grpc.health.v1.Health"));
}

#[tokio::test]
async fn sigterm_stops_a_node_cleanly_and_tells_its_subscribers() {
    let net = Devnet::init(1, 0);
    net.edit(CONFIG, "[api]", "[log]\nformat = \"json\"\n[api]");
    let (mut net, clients) = net.launch().await;
    net.at(0, "node").says(2, "another");
    let mut events = clients[0].subscribe(None).await.unwrap();
    assert!(net.signal(0, Signal::TERM).success());
    let why = loop {
        if let Err(why) = events.next().await {
            break why;
        }
    };
    assert_eq!((why.code(), why.message()), (Code::Unavailable, "the node has stopped"));
    let log = net.text("node-0/log");
    let records = log.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    assert_eq!(Vec::from_iter(records).last().unwrap()["message"], "stopped");
}

#[tokio::test]
async fn the_doctor_names_an_exposed_key_and_the_peers_that_do_not_answer() {
    let mut net = Devnet::init(3, 0);
    let chmod =
        |mode| fs::set_permissions(net.path("node-0/node.key"), Permissions::from_mode(mode));
    chmod(0o644).unwrap();
    net.at(0, "doctor").says(1, "fix: chmod 600 node-0/node.key");
    chmod(0o600).unwrap();
    // Bug 824.
    let identity = net.path("node-0/data/identity");
    fs::set_permissions(&identity, Permissions::from_mode(0o644)).unwrap();
    net.at(0, "doctor").says(1, "fix: chmod 600 node-0/data/identity");
    fs::set_permissions(&identity, Permissions::from_mode(0o600)).unwrap();
    net.at(0, "doctor").says(1, "none of the 2 peers answers");

    net.start(1);
    net.up(1).await.status().await.unwrap();
    net.at(0, "doctor").says(0, &format!("not firewalled: 127.0.0.1:{}\n", net.port + 2));
    net.at(1, "doctor").says(0, "the node is running");
    net.edit(CONFIG, "[api]", "socket_buffer_bytes = 65536\n[api]");
    net.at(0, "doctor").says(0, "fix: set socket_buffer_bytes = 32000000");

    // A peer of another cluster shares no key with this node, and so does not answer.
    let cluster = net.text("validators.toml").lines().next().unwrap().to_string();
    net.edit("validators.toml", &cluster, &format!("cluster = \"{}\"", "0".repeat(64)));
    net.at(0, "doctor").says(1, "none of the 2 peers answers");
}

// Bug 786.
#[test]
fn the_doctor_fails_a_folder_that_the_node_would_refuse() {
    let net = Devnet::init(1, 0);
    fs::rename(net.path("node-0/data/head"), net.path("head")).unwrap();
    net.at(0, "doctor").says(1, "kestrel recover");
    fs::rename(net.path("head"), net.path("node-0/data/head")).unwrap();
    assert!(net.at(0, "doctor").mentions("ok   folder"));
    let cluster = net.text("validators.toml").lines().next().unwrap().to_string();
    net.edit("validators.toml", &cluster, &format!("cluster = \"{}\"", "0".repeat(64)));
    net.at(0, "doctor").says(1, "the data folder belongs to cluster");
}

#[tokio::test]
async fn the_doctor_does_not_approve_an_archive_that_takes_no_writes() {
    let net = Devnet::init(1, 0);
    fs::create_dir(net.path("archive")).unwrap();
    net.write("archive/identity", format!("kestrel archive {:032x}\n", 7));
    let history = "[history]\narchive = \"../archive\"\nlocal_limit_bytes = 10_000_000_000\n";
    net.write(CONFIG, net.text(CONFIG) + history);
    // Permissions do not bind root, but nobody can put a file in the place of a directory.
    fs::create_dir(net.path("archive/write-test")).unwrap();
    net.at(0, "doctor").says(1, "FAIL archive");
    fs::remove_dir(net.path("archive/write-test")).unwrap();
    assert!(net.at(0, "doctor").mentions("ok   archive"));
    // Bug 1077. The cluster's directory may be another user's. The doctor has not made it.
    let cluster = net.text("validators.toml").split('"').nth(1).unwrap().to_string();
    net.write(&format!("archive/{cluster}"), "");
    net.at(0, "doctor").says(1, "FAIL archive");
}

// Bug 1800.
#[test]
fn the_doctor_finds_a_socket_whose_directory_is_missing() {
    let (net, systemds) = (Devnet::init(1, 0), "\"unix:/run/kestrel-that-is-absent/api.sock\"");
    net.edit(CONFIG, "listen = [", &format!("listen = [{systemds}, "));
    let warned = net.at(0, "doctor");
    assert!(warned.mentions("/run/kestrel-that-is-absent") && !warned.mentions("FAIL api"));
    let own = net.path("sockets/api.sock");
    net.edit(CONFIG, systemds, &format!("{systemds}, \"unix:{}\"", own.display()));
    net.at(0, "doctor").says(1, "FAIL api");
    fs::create_dir(net.path("sockets")).unwrap();
    assert!(!net.at(0, "doctor").mentions("FAIL api"));
}

// Bug 2006.
#[test]
fn a_recovery_refuses_a_validator_file_with_other_lanes() {
    let net = Devnet::init(1, 0);
    let sound = net.text("validators.toml");
    net.write("validators.toml", format!("lanes = 4\n{}", sound.replace("lanes = 1\n", "")));
    for command in ["recover", "recover --quick"] {
        net.at(0, command).says(2, "has 4 lanes, and the data folder was made for 1");
    }
    net.write("validators.toml", sound);
    assert!(net.at(0, "recover --quick").mentions("Recovered"));
}

// Bug 1345.
#[test]
fn the_doctor_fails_a_config_that_the_node_would_refuse() {
    let net = Devnet::init(1, 0);
    let sound = net.text(CONFIG);
    let tls = "[api]\ntls_certificate_file = \"node.key\"\ntls_key_file = \"node.key\"\n";
    net.write(CONFIG, sound.replace("[api]\n", tls));
    assert!(net.at(0, "doctor").mentions("TLS"));
    for mistake in ["spare_key_file = \"node.key\"", "public_address = \"0.0.0.0:7500\""] {
        net.write(CONFIG, format!("{mistake}\n{sound}"));
        net.at(0, "doctor").says(1, "FAIL config");
    }
}

#[tokio::test]
async fn waiting_for_a_node_fails_while_its_disk_does() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let client = &clients[0];
    fs::rename(net.path("node-0/data"), net.path("node-0/away")).unwrap();
    client.allow_signing_from(Slot(1)).await.unwrap_err();
    eventually(async || client.status().await.unwrap().disk_fault.then_some(())).await;
    net.at(0, "status --wait 0").says(1, "writes to the disk are failing");
    fs::rename(net.path("node-0/away"), net.path("node-0/data")).unwrap();
    net.at(0, "status --wait 90").ok();
}

#[tokio::test]
async fn sigterm_ends_a_start_that_hangs_with_exit_code_0() {
    let mut net = Devnet::init(1, 0);
    let config = net.path(CONFIG);
    fs::remove_file(&config).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &config, rustix::fs::Mode::RWXU).unwrap();
    net.start(0);
    // This succeeds only once the node has begun to read its config.
    let flags = rustix::fs::OFlags::WRONLY | rustix::fs::OFlags::NONBLOCK;
    let open = async || rustix::fs::open(&config, flags, rustix::fs::Mode::empty()).ok();
    let _writer = eventually(open).await;
    assert_eq!(net.signal(0, Signal::TERM).code(), Some(0));
}

#[test]
fn the_config_that_ships_with_the_systemd_unit_parses() {
    let net = Devnet::init(1, 0);
    net.write(CONFIG, include_str!("../../../../deploy/node.toml"));
    net.at(0, "node").says(2, "validator_file: node-0/validators.toml");
}

#[tokio::test]
async fn an_operator_takes_a_mistyped_root_back() {
    let mut net = Devnet::init(1, 0);
    net.start(0);
    let client = net.up(0).await;
    let is_ready = async || client.status().await.unwrap().ready;
    let mistype = async |slot| {
        // The slot may not have come yet.
        eventually(async || client.set_root(BlockRef::made_up(slot, 1)).await.ok()).await;
        assert!(!is_ready().await);
    };
    mistype(Slot(0)).await;
    net.at(0, "set-root --none").ok();
    eventually(async || is_ready().await.then_some(())).await;

    let block = publish(&client, None, b"a block").await;
    mistype(block.slot.next()).await;
    net.at(0, &format!("set-root --last --wait 90 {}", block.id)).ok();
    eventually(async || is_ready().await.then_some(())).await;
}

#[tokio::test]
async fn systemd_is_told_when_the_api_listens_and_whether_the_node_is_ready_and_current() {
    let mut net = Devnet::init(1, 0);
    fs::remove_dir_all(net.path("node-0/node.key.launch")).unwrap();
    net.edit("node-0/node.toml", "data_dir =", "max_root_age_ms = 600000\ndata_dir =");
    let systemd = std::os::unix::net::UnixDatagram::bind(net.path("notify")).unwrap();
    systemd.set_read_timeout(Some(std::time::Duration::from_secs(90))).unwrap();
    let hears = |wanted: &str| {
        let mut bytes = [0; 1000];
        while !systemd
            .recv(&mut bytes)
            .map(|len| bytes[..len].starts_with(wanted.as_bytes()))
            .expect(wanted)
        {}
    };
    let mut command = net.command("node --config node-0/node.toml");
    net.start_as(0, command.env("NOTIFY_SOCKET", net.path("notify")));
    hears("READY=1");
    hears("STATUS=not ready: the node has not been given the root");
    net.at(0, "set-root --none").ok();
    hears("STATUS=ready, but not current");
    let client = net.up(0).await;
    client.allow_signing_from(Slot(0)).await.unwrap();
    client.set_root(publish(&client, None, b"a block").await).await.unwrap();
    hears("STATUS=current");
    assert!(net.signal(0, Signal::TERM).success());
}
