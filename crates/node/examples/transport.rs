//! Two validators pass a block and a vote, with no data folder: `cargo run --example transport`.

use std::time::Duration;

use kestrel_node::{Cluster, ClusterId, Config, Delivery, Slot, Topic, Transport};
use kestrel_node::{Validator, ValidatorFile, generate_key};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [one, other] = [generate_key(), generate_key()];
    let validators = vec![
        Validator::new(one.public(), 1, "127.0.0.1:7690".parse()?),
        Validator::new(other.public(), 1, "127.0.0.1:7691".parse()?),
    ];
    let cluster = Cluster::new(ValidatorFile::following_consensus(ClusterId([7; 32]), validators))?;
    let leader = Transport::start(Config::without_ledger(cluster.clone(), one))?;
    let voter = Transport::start(Config::without_ledger(cluster, other))?;
    let (mut blocks, mut votes) = (voter.deliveries().await?, leader.votes(Topic(0)).await?);

    leader.allow_signing_from(Slot(0)).await?; // This key has never signed.
    for node in [&leader, &voter] {
        node.open_slot(Slot(1), leader.key()).await?;
    }
    let proposal = leader.broadcast(Slot(1), None, vec![42; 1_000_000]).await?;
    println!("the leader has signed block {proposal}");

    let block = match blocks.next().await? {
        Delivery::Block(block) => block,
        Delivery::Missed { info, .. } => voter.fetch_block(info.block.id).await?,
    };
    println!("the voter has verified {} bytes", block.to_vec().len());
    // A vote may be lost, so it is sent until it has been heard.
    while tokio::time::timeout(Duration::from_millis(50), votes.next()).await.is_err() {
        voter.send_vote_to_all(Topic(0), block.info().block.id.0.to_vec()).await?;
    }
    println!("the leader has the vote for its block");
    Ok(())
}
