//! `kestrel send-vote` and `kestrel votes`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use kestrel_api::Status;
use kestrel_api::client::PassedVote;
use kestrel_node::{PublicKey, Topic, Vote};
use serde_json::json;

use super::{Connection, read_input};
use crate::Outcome;

/// Send a file of up to 16,384 bytes to one member, or to all the others. It is not promised to arrive.
#[derive(clap::Args)]
pub struct SendArgs {
    /// The file with the vote's bytes, or `-` for standard input.
    file: PathBuf,
    /// Send only to the member with this public key.
    #[arg(long, value_name = "KEY")]
    to: Option<PublicKey>,
    /// Any number. It chooses the readers that get the vote.
    #[arg(long, default_value_t = 0)]
    topic: u32,
    #[command(flatten)]
    node: Connection,
}

pub async fn send(args: SendArgs) -> Outcome {
    let (bytes, topic) = (read_input(&args.file)?, Topic(args.topic));
    let client = args.node.open().await?;
    match args.to {
        Some(to) => client.send_vote(to, topic, bytes).await?,
        None => client.send_vote_to_all(topic, bytes).await?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Print the votes of one topic as they arrive, each after its sender's key.
#[derive(clap::Args)]
pub struct ReadArgs {
    /// The number that the senders give.
    #[arg(long, default_value_t = 0)]
    topic: u32,
    /// Stop after this many votes.
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// At a follower, print the votes that its upstreams pass on. An upstream can forge them.
    #[arg(long)]
    from_upstreams: bool,
    /// Print one JSON object for each vote, with its bytes in hex.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: Connection,
}

pub async fn read(args: ReadArgs) -> Outcome {
    let (client, topic) = (args.node.open().await?, Topic(args.topic));
    if args.from_upstreams {
        let mut votes = client.votes_from_upstreams(topic).await?;
        let plain = |it: PassedVote| Vote { from: it.from, bytes: it.bytes, missed: it.missed };
        return print(&args, async || votes.next().await.map(plain)).await;
    }
    let mut votes = client.votes(topic).await?;
    print(&args, async || votes.next().await).await
}

async fn print(args: &ReadArgs, mut next: impl AsyncFnMut() -> Result<Vote, Status>) -> Outcome {
    for _ in 0..args.count.unwrap_or(u64::MAX) {
        let Vote { from, bytes, missed } = next().await?;
        let line = match args.json {
            true => {
                json!({ "sender": from, "data": hex::encode(bytes), "missed": missed }).to_string()
            }
            false => format!("{from} {}", bytes.escape_ascii()),
        };
        if missed > 0 {
            let whose = if args.from_upstreams { String::new() } else { format!(" of {from}") };
            say!("{missed} votes{whose} were dropped, because they were read too slowly");
        }
        writeln!(io::stdout(), "{line}")?;
    }
    Ok(ExitCode::SUCCESS)
}
