//! `kestrel node` without a ledger, through the API and the command.

use kestrel_api::{Client, Code};
use kestrel_node::shred::Shredder;
use kestrel_node::{Block, BlockRef, Delivery, Slot};
use rustix::process::Signal;

use crate::devnet::{Devnet, eventually, patiently, random_bytes};

async fn launch(count: u16) -> (Devnet, Vec<Client>) {
    let options = format!("--nodes {count} --no-ledger --consensus-slots");
    Devnet::with_options(count, &options).launch().await
}

/// Opens `slot` everywhere under the first node.
async fn open(clients: &[Client], slot: u64) -> Slot {
    let leader = clients[0].status().await.unwrap().key;
    clients[0].allow_signing_from(Slot(0)).await.unwrap();
    for client in clients {
        client.open_slot(Slot(slot), leader).await.unwrap();
    }
    Slot(slot)
}

#[tokio::test]
async fn after_every_node_is_killed_a_block_comes_back_from_what_a_client_kept() {
    let (mut net, clients) = launch(2).await;
    let (mut deliveries, bytes) = (clients[1].deliveries().await.unwrap(), random_bytes(8_000_000));
    let small = clients[0].broadcast(open(&clients, 1).await, None, "small").await.unwrap();
    let first = patiently(deliveries.next()).await.unwrap();
    assert!(matches!(first, Delivery::Block(block) if block.info().block == small));
    // A busy machine can spoil a slot.
    let mut slot = 1;
    let name = eventually(async || {
        slot += 1;
        clients[0].publish(open(&clients, slot).await, None, bytes.clone()).await.ok()
    })
    .await;
    let Delivery::Block(block) = patiently(deliveries.next()).await.unwrap() else { panic!() };
    assert_eq!(block.info().block, name);
    let kept = [Block::from_parts(&block.headers(), block.to_vec()).unwrap()];

    (0..2).for_each(|node| _ = net.signal(node, Signal::KILL));
    let (net, clients) = net.launch().await;
    let mut requests = clients[1].block_requests().await.unwrap();
    let serve = async {
        loop {
            let request = requests.next().await.unwrap();
            requests.answer(request, &kept).await;
        }
    };
    let fetch = patiently(clients[0].fetch_block(name.id));
    let fetched = tokio::select! { block = fetch => block.unwrap(), never = serve => never };
    assert!(fetched.to_vec() == bytes);

    let files = std::fs::read_dir(net.path("node-1")).unwrap();
    let mut files = Vec::from_iter(files.map(|file| file.unwrap().file_name()));
    files.sort();
    assert_eq!(files, ["api.token", "log", "node.key", "node.toml"]);
}

// Bug 3532.
#[tokio::test]
async fn a_store_serves_a_slot_whose_versions_do_not_fit_one_message() {
    let (net, clients) = launch(2).await;
    let cluster = kestrel_node::read_validator_file(&net.path("validators.toml")).unwrap();
    let key = kestrel_node::read_key_file(&net.path("node-0/node.key")).unwrap();
    let versions = [1, 2, 3, 4, 5].map(|byte| {
        let (bytes, coding) = (vec![byte; 8_000_000], cluster.settings().coding);
        let shredder = Shredder::new(cluster.id(), key.clone(), coding, Slot(1), None);
        let headers = shredder.sets(&bytes).flat_map(|it| it.header().to_signed_bytes());
        Block::from_parts(&Vec::from_iter([1, 0].into_iter().chain(headers)), bytes).unwrap()
    });
    let mut requests = clients[0].block_requests().await.unwrap();
    let serve = async {
        loop {
            let request = requests.next().await.unwrap();
            requests.answer(request, &versions).await;
        }
    };
    let fetch = patiently(clients[1].fetch_block(versions[4].info().block.id));
    let fetched = tokio::select! { block = fetch => block.unwrap(), never = serve => never };
    assert!(fetched == versions[4]);
}

// Bug 3534.
#[tokio::test]
async fn a_client_may_have_more_fetches_open_than_one_connection_takes() {
    let (net, clients) = launch(1).await;
    let key = kestrel_node::read_key_file(&net.path("node-0/node.key")).unwrap();
    let cluster = kestrel_node::read_validator_file(&net.path("validators.toml")).unwrap();
    let mut shredder = Shredder::new(cluster.id(), key, cluster.settings().coding, Slot(2), None);
    let coming = shredder.next_set(b"coming").header().block().unwrap();
    let held = clients[0].publish(open(&clients, 1).await, None, "held").await.unwrap();
    let mut fetches = tokio::task::JoinSet::new();
    for client in std::iter::repeat_n(clients[0].clone(), 1000) {
        fetches.spawn(async move { client.fetch_block(coming.id).await });
    }
    // This one is begun after all of those.
    let client = clients[0].clone();
    let last = tokio::spawn(async move { client.fetch_block(held.id).await });
    patiently(last).await.unwrap().unwrap();
    clients[0].deliveries().await.unwrap();
    let slot = open(&clients, 2).await;
    assert_eq!(clients[0].publish(slot, None, "coming").await.unwrap(), coming);
    while let Some(fetch) = patiently(fetches.join_next()).await {
        assert_eq!(fetch.unwrap().unwrap().to_vec(), b"coming");
    }
}

#[tokio::test]
async fn whatever_needs_the_ledger_says_so() {
    let (net, clients) = launch(1).await;
    let (client, block) = (&clients[0], BlockRef::made_up(Slot(1), 1));
    let refusals = [
        client.set_root(block).await.map(drop),
        client.set_last_root(None).await.map(drop),
        client.start_from(block).await.map(drop),
        client.fill_from(Slot(0)).await,
        client.fetch(block).await,
        client.await_block(block.id).await.map(drop),
        client.block_by_id(block.id).await.map(drop),
        client.blocks(Slot(0), None).await.map(drop),
        client.follow_bytes().await.map(drop),
        client.forks().await.map(drop),
        client.proofs(Slot(0)).await.map(drop),
        client.subscribe(Some(Slot(0))).await.map(drop),
    ];
    for refusal in refusals.map(Result::unwrap_err) {
        assert_eq!(refusal.code(), Code::FailedPrecondition);
        assert!(refusal.message().contains("needs the ledger"), "{refusal}");
    }
    net.at(0, "status").says(0, "ready, as a transport without a ledger");
    net.at(0, "forks").says(1, "needs the ledger");
    net.at(0, "get 1").says(2, "only by its whole id");
    net.at(0, &format!("get {} --wait 1", block.id)).says(1, "no peer has sent the block");
    for command in ["format", "recover", "migrate"] {
        net.at(0, command).says(2, "without a ledger");
    }
}

#[test]
fn a_config_must_choose_between_a_folder_and_no_ledger() {
    let net = Devnet::with_options(1, "--nodes 1 --no-ledger");
    let config = net.text("node-0/node.toml");
    for (line, complaint) in [
        ("", "give data_dir, or say `ledger = false`"),
        ("ledger = false\ndata_dir = \"data\"", "remove data_dir"),
        ("ledger = false\nfeed.anyone_up_to = 1", "`feed` needs the ledger"),
    ] {
        net.write("node-0/node.toml", config.replace("ledger = false", line));
        net.at(0, "node").says(2, complaint);
    }
}
