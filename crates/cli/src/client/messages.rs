//! `kestrel send`, `kestrel ask` and `kestrel listen`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use kestrel_api::client::Message;
use kestrel_api::{Client, Code, Status};
use kestrel_node::{Bytes, PublicKey, Topic};
use serde_json::json;
use tokio::time::{Instant, timeout_at};

use super::{Connection, narrowed, no_answer, read_input};
use crate::Outcome;

/// What `send` and `ask` share.
#[derive(clap::Args)]
struct Contents {
    /// The file with up to 16 MiB, or `-` for standard input.
    file: PathBuf,
    /// Any number. It chooses the listener.
    #[arg(long, default_value_t = 0)]
    topic: u32,
    /// Give up after this many seconds. A peer that is down is given up after 10 in any case.
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..))]
    wait: u32,
    #[command(flatten)]
    node: Connection,
}

impl Contents {
    async fn call<T>(
        self,
        call: impl AsyncFnOnce(Client, Topic, Vec<u8>) -> Result<T, Status>,
    ) -> Result<T> {
        let bytes = read_input(&self.file)?;
        let end = Instant::now() + Duration::from_secs(self.wait.into());
        let client = timeout_at(end, self.node.open()).await;
        let why = "the node does not answer, and nothing was sent";
        let call =
            call(client.map_err(|elapsed| no_answer(why, elapsed))??, Topic(self.topic), bytes);
        let why = format!("gave up after {} s; the message may have been delivered", self.wait);
        let outcome = timeout_at(end, call).await;
        Ok(outcome.unwrap_or(Err(Status::deadline_exceeded(why)))?)
    }
}

/// Send a file to a peer, reliably and encrypted, and wait until its listener's queue has it.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("receivers").required(true)))]
pub struct SendArgs {
    /// The key of a validator, or of a follower or an upstream of this node.
    #[arg(long, value_name = "KEY", group = "receivers")]
    to: Option<PublicKey>,
    /// Send to the leaders of this many slots, from the running one on. It fails unless all of them get it.
    #[arg(long, value_name = "SLOTS", group = "receivers")]
    to_leaders: Option<u32>,
    /// Only the leaders of this lane.
    #[arg(long, value_name = "LANE", conflicts_with = "to")]
    lane: Option<u8>,
    #[command(flatten)]
    contents: Contents,
}

pub async fn send(SendArgs { to, to_leaders, lane, contents }: SendArgs) -> Outcome {
    let outcomes = contents.call(async |client, topic, bytes| match to {
        Some(to) => client.send_message(to, topic, bytes).await.map(|()| Vec::new()),
        None => narrowed(client, lane).send_to_leaders(to_leaders.unwrap_or(0), topic, bytes).await,
    });
    let mut code = ExitCode::SUCCESS;
    for (leader, outcome) in outcomes.await? {
        match outcome {
            Ok(()) => confirm!("{leader}"),
            Err(why) => {
                say!("error: {} ({:?})", why.message(), why.code());
                code = ExitCode::FAILURE;
            }
        }
    }
    Ok(code)
}

/// Send a file to a peer as a question, and write its answer to standard output.
#[derive(clap::Args)]
pub struct AskArgs {
    /// The key of a validator, or of a follower or an upstream of this node.
    #[arg(long, value_name = "KEY")]
    to: PublicKey,
    #[command(flatten)]
    contents: Contents,
}

pub async fn ask(AskArgs { to, contents }: AskArgs) -> Outcome {
    let answer =
        contents.call(async |client, topic, bytes| client.ask(to, topic, bytes).await).await?;
    write_out(&answer)?;
    Ok(ExitCode::SUCCESS)
}

/// Print the messages and questions of one topic as they arrive, each after its sender's key.
///
/// It takes the place of the topic's listener, if there is one.
#[derive(clap::Args)]
pub struct ListenArgs {
    /// The number that the senders give.
    #[arg(long, default_value_t = 0)]
    topic: u32,
    /// Stop after this many. Any that have arrived beyond them are lost.
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Print one JSON object for each, with its bytes in hex.
    #[arg(long)]
    json: bool,
    /// Write only their bytes, as they are.
    #[arg(long, conflicts_with = "json")]
    raw: bool,
    /// Answer each question with the output of this shell command, which reads it from standard input and finds its
    /// sender's key in $KESTREL_SENDER. If the command fails or is not given, the question is declined.
    #[arg(long, value_name = "COMMAND")]
    answer_with: Option<String>,
    #[command(flatten)]
    node: Connection,
}

pub async fn listen(args: ListenArgs) -> Outcome {
    let client = args.node.open().await?;
    let mut listener = client.listen(Topic(args.topic)).await?;
    say!("listening to topic {}", args.topic);
    for _ in 0..args.count.unwrap_or(u64::MAX) {
        let Message { from, is_validator, bytes, question, .. } = listener.next().await?;
        if args.raw {
            write_out(&bytes)?;
        } else if args.json {
            let (data, is_question) = (hex::encode(&bytes), question.is_some());
            let object = json!({ "sender": from, "is_validator": is_validator, "is_question": is_question, "data": data });
            write_out(format!("{object}\n").as_bytes())?;
        } else {
            write_out(format!("{from} {}\n", bytes.escape_ascii()).as_bytes())?;
        }
        if let Some(question) = question {
            let answer = args.answer_with.as_ref().map(|it| run(it, from, bytes)).transpose()?;
            answer_or_decline(&client, question, answer.flatten()).await?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn answer_or_decline(client: &Client, question: u64, answer: Option<Vec<u8>>) -> Result<()> {
    if let Some(answer) = answer {
        match client.answer(question, answer).await {
            Err(why) => say!("the answer was not sent: {}", why.message()),
            Ok(()) => return Ok(()),
        }
    }
    match client.decline(question).await {
        Err(why) if why.code() != Code::NotFound => Err(why.into()),
        _ => Ok(()),
    }
}

/// The output of `command` for a question; `None` if it fails.
fn run(command: &str, sender: PublicKey, question: Bytes) -> Result<Option<Vec<u8>>> {
    let mut shell = Command::new("sh");
    shell.args(["-c", command]).env("KESTREL_SENDER", sender.to_string());
    let mut child =
        shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context("cannot run sh")?;
    // The command may write before it has read all, or may not read at all.
    let input = child.stdin.take();
    std::thread::spawn(move || input.map(|mut it| it.write_all(&question)));
    let output = child.wait_with_output()?;
    if !output.status.success() {
        say!("the question is declined, since the command has ended with {}", output.status);
    }
    Ok(output.status.success().then_some(output.stdout))
}

fn write_out(bytes: &[u8]) -> io::Result<()> {
    let mut out = io::stdout().lock();
    out.write_all(bytes).and_then(|()| out.flush())
}
