//! A last-moment epoch in which half of the validators are new, on real processes. The protocol's test
//! of the same name asserts the time that this may take. This one only prints it.

use std::cell::{Cell, OnceCell};
use std::time::{Duration, Instant};

use kestrel_api::Client;
use kestrel_node::{BlockRef, EpochSpec, Slot, Validator, ValidatorFile};
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use crate::devnet::*;

/// The height at which nodes 4 and 5 take the places of nodes 0 and 1.
const CHANGE: usize = 20;
const POLL: Duration = Duration::from_millis(2);

/// An engine in the manner of Tendermint, which makes the calls of all the validators.
struct Engine {
    validators: Vec<Validator>,
    /// A node takes part once it has a client here.
    clients: [OnceCell<Client>; 6],
}

impl Engine {
    /// Finalizes `heights` more blocks, and returns how long that took.
    async fn grow(&self, chain: &mut Vec<BlockRef>, heights: usize) -> Duration {
        let (began, goal, mut round) = (Instant::now(), chain.len() + heights, 0);
        while chain.len() < goal {
            let patience = Duration::from_millis(1000 + 500 * round as u64);
            let decided = timeout(patience, self.play_round(chain, round)).await;
            round = if decided.is_ok() { 0 } else { round + 1 };
            chain.extend(decided);
        }
        began.elapsed()
    }

    /// Returns the round's block once three of the four validators have it, and its parent.
    async fn play_round(&self, chain: &[BlockRef], round: usize) -> BlockRef {
        let first = if chain.len() < CHANGE { 0 } else { 2 };
        let (slot, parent) = (slot(chain.len(), round), chain.last().copied());
        let leader = first + (chain.len() + round) % 4;
        let (proposal, votes) = (&Cell::new(None), &Cell::new(0));
        let vote = async |node: usize| {
            let client = until(|| self.clients[node].get()).await;
            client.open_slot(slot, self.validators[leader].key).await.unwrap();
            if let Some(parent) = parent {
                client.set_root(parent).await.unwrap();
                client.await_block(parent.id).await.unwrap();
            }
            if node == leader {
                proposal.set(client.publish(slot, parent, vec![7; 100_000]).await.ok());
            }
            client.await_block(until(|| proposal.get()).await.id).await.unwrap();
            votes.set(votes.get() + 1);
            std::future::pending::<()>().await
        };
        tokio::select! {
            block = until(|| proposal.get().filter(|_| votes.get() >= 3)) => block,
            _ = async { tokio::join!(vote(first), vote(first + 1), vote(first + 2), vote(first + 3)) } => unreachable!(),
        }
    }
}

fn slot(height: usize, round: usize) -> Slot {
    Slot((height << 16 | round) as u64)
}

async fn until<T>(ask: impl Fn() -> Option<T>) -> T {
    loop {
        match ask() {
            Some(answer) => return answer,
            None => sleep(POLL).await,
        }
    }
}

#[tokio::test]
async fn the_chain_goes_on_when_half_of_the_validators_are_replaced_at_the_last_moment() {
    let mut net = Devnet::init(6, 0).until(slot(CHANGE, 0).0 - 1);
    let mut file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    let engine = Engine { validators: file.validators.clone(), clients: Default::default() };
    for (node, newcomer) in (4..).zip(file.validators.split_off(4)) {
        let bind = format!("bind = \"{}\"\n[api]", newcomer.address);
        net.edit(&format!("node-{node}/node.toml"), "[api]", &bind);
    }
    let file = toml::to_string(&file).unwrap();
    net.write("validators.toml", format!("schedule = \"consensus\"\n{file}"));
    for node in 0..4 {
        net.start(node);
        let client = net.up(node).await;
        client.allow_signing_from(Slot(0)).await.unwrap();
        _ = engine.clients[usize::from(node)].set(client);
    }
    let mut chain = Vec::new();
    let usual = patiently(engine.grow(&mut chain, CHANGE)).await;

    // The leavers stop, so the last block must be held by those that stay.
    let (history, epoch) = (
        chain.clone(),
        EpochSpec::new(slot(CHANGE, 0)..=slot(1000, 0), engine.validators[2..].into()),
    );
    for client in engine.clients[2..4].iter().flat_map(OnceCell::get) {
        client.await_block(history[CHANGE - 1].id).await.unwrap();
        client.add_epoch(epoch.clone()).await.unwrap();
    }
    (0..2).for_each(|node| _ = net.signal(node, Signal::KILL));
    (4..6).for_each(|node| net.start(node));
    // One newcomer starts from the last block. The other replays the heights, and begins later.
    let join = async |node: u16| {
        let client = net.up(node).await;
        if node == 4 {
            client.start_from(history[CHANGE - 1]).await.unwrap();
        } else {
            sleep(Duration::from_millis(300)).await;
            for &block in &history {
                client.set_root(block).await.unwrap();
                client.await_block(block.id).await.unwrap();
            }
        }
        client.add_epoch(epoch.clone()).await.unwrap();
        client.allow_signing_from(Slot(0)).await.unwrap();
        _ = engine.clients[usize::from(node)].set(client);
    };
    let (changed, ..) =
        patiently(async { tokio::join!(engine.grow(&mut chain, CHANGE), join(4), join(5)) }).await;
    println!("{CHANGE} heights took {usual:?} before the change, and {changed:?} from it on");
}
